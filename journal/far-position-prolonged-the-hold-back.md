# One far position kept last positions flagged for 90 s

- **Found by** a model that ran seven real nodes of a roster of 60, of which one reported a position 40 km away. It was a regression of [the hold-back on deep meshes](brief-agreement-released-older-heads.md).
- **Cause.** The number of hops came from the farthest known unit alone.
- **Fix.** A unit that is over eight ranges beyond all nearer ones does not count.
- **Cost.** A node that knows only the far end of a long chain releases its heads as on a short one.
- **Test.** `one_far_position_does_not_make_the_mesh_deep`.
