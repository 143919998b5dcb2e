# All holders of a conflicting certificate were blamed before one could send it

- **Found by** `three_conflicting_ids_do_not_separate_the_others`, once [more nodes forwarded at a heal](one-link-between-two-groups.md).
- **Cause.** A refused certificate [ends all blames](one-id-twice-split-the-mesh.md), but it comes from a sender that is not ignored. If all of the other group's nodes sent a bundle first, none was left for 10 minutes.
- **Fix.** A sender whose last digest has another checksum of the first certificates is blamed only from 10 s after its first invalid bundle. After each, its bundles are dropped for a second.
- **Cost.** An insider with a false checksum causes up to ten failed checks before it is ignored, and again after each 10 s of silence.
- **Open.** A sender whose digests were all lost is blamed at once.
- **Test.** That one, which failed without the fix.
