# gpsd passed a held height off as measured

Found by a model that did not write the code, with gpsd 3.22 and unchanged nodes.

- **Symptom:** A receiver fell to a 2D fix, and its drone stayed `live` at the held height, without a conflict.
- **Cause:** gpsd reports mode 3 whenever GGA has an altitude, and a fix where RMC and GGA disagree on one.
- **Fix:** The node also asks gpsd for the sentences, and reads them as on a direct link. They can withdraw a height or a fix. They name no device, so while a
  second receiver reports, only SKY's count of used satellites does that.
- **Checked:** Of 130 logs of gpsd's corpus that gave a fix through gpsd, 18 lose heights, and two of dead reckoning lose fixes too. Eight of those 20 were spot-checked.
- **Cost:** More text from gpsd. Several receivers are [handled separately](datum-lost-at-a-restart.md).
- **Test:** `gpsd_fix_counts_only_as_far_as_the_receivers_sentences_agree`.

gpsd also drops a DTM that comes between two of its cycles, so a NAD27 receiver was `live` and 83 m off, as the same model found. Any other datum in the sentences
now refuses the positions. The same test covers it.
