# A datum outlasted the receiver that declared it

**Found** by a model that tried to break the datum fixes on real processes, with gpsd 3.22.

**How it showed.** Through gpsd, a good receiver got no fix for good after a second one on NAD27 was unplugged, or after it was itself set to WGS 84 and sent no more DTM. Read directly, that
receiver stayed `live` and 80 m off. A second receiver without a fix cost the first its height, 30 s after it was unplugged.

**Cause.** A declared datum had no timeout, and through gpsd every sentence restarted the wait for a new one. Sentences that followed another device's last report counted as the own receiver's.

**Fix.** A datum expires after 65 s of positions without a declaration, and only a declaration restarts the wait. The sentences' state is reset when the stream stops being shared.

**Cost.** A receiver that declares another datum less often than that is taken for WGS 84 in between. A repaired one that is read directly is still off for those 65 s. [Both are fixed](datum-assumed-after-a-timeout.md).

**Test.** `gpsd_forgets_the_sentences_of_an_unplugged_receiver`.
