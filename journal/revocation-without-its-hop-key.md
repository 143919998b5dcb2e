# A revocation could spread without its hop key

- **Found by:** a model that did not write the code. The node that took the file failed while it spread. The unit read `revoked` everywhere, and its device kept reading.
- **Cause:** The records of one file travelled apart.
- **Fix:** A revocation or rotation from an operator or a file leaves its node only once a neighbour's digest or request confirms the newest hop key.
  Until then that key has the revocation's rank. Other nodes forward as before.
- **Cost:** One exchange with a neighbour at the first hop. A lying neighbour can open the gate early, and cannot hold it shut.
- **Follow-up:** A model that tested the fix found that a node which is heard and hears nothing withheld the record for good. It now repeats the hop key for 8 s,
  and from the third second the record too, without a confirmation. Test: `revocation_leaves_a_node_that_is_heard_and_hears_nothing`.
- **Rejected:** Refusing a revocation until its key arrives would leave the device trusted too.
- **Test:** `shown_revocation_changes_the_hop_key_although_its_source_is_destroyed` destroys the source as soon as another node shows the record.
