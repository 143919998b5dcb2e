# Flooders and leeches drew the roster from every holder

Found by rerunning `flood-600`, which had 426,649 late pairs in 32 s after requests began to name ranges of certificates, and none without their answers.

**Cause.** Each holder could send 4,000 bytes of roster certificates at once, at any load. A rogue asks all holders, so their bursts added up, with
repeats, to seconds of the channel.

**Fix.** A burst is 2 s of the holder's part of the share, and a certificate costs up to 16 times as much under congestion or a flood.

**Cost.** A node with an old roster catches up more slowly on a busy channel.

**Test.** `firemesh sim scenarios/flood-600.toml`.
