# A retired node lost what it had confirmed

Found by a model that did not write the code, on real processes. `submit` exited 0, and no other node got the revocation.

| Cause | Fix |
| --- | --- |
| A frame of its own needed 128 bytes, and a revocation has 69 | The limit is 69, and half of the frames have a submitted record |
| A node that was retired while off could pull nothing, and never learned it | A key request names the sender's key epoch, and the answer has the record |
| Those frames answered only digests, which need the hop key | Without it, the node offers its submitted or stored records in 60 fallback windows |
| A node without GNSS had never stored its identity, and restarted on a key of `rotate --at` | The identity is stored at the start. `submit` refuses a key that is not valid yet |

**Cost.** Two bytes in a key request. A perimeter that an isolated node took before it learned of its retirement does not spread, because the revoked could read it.

At first it offered every record, and 12 thieves that restarted all the time took 7% more of the channel.

**Tests.** `retired_node_without_unshared_records_offers_none`, `revocations_spread_from_a_node_that_they_name`, `node_that_was_retired_while_off_learns_it_and_passes_on_its_submission` and
`node_without_gnss_refuses_a_submission_only_without_a_valid_key`.
