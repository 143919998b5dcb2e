# Three defects beside the fixes for retired keys

A model that had not written the code found these on unchanged processes, before the release of 0.6.0. The first and the third came with the fixes, and 0.5.0 does not have them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Cancelling an emergency of a unit's new device also ended one that its old device had raised later. | [The key's epoch was compared first](retired-keys-one-policy.md), although a retired device [can still raise one](alarms-of-a-retired-device.md). | An emergency is earlier only if its serial is lower and its key is not later. | `emergency_under_an_earlier_key_is_earlier_only_with_a_lower_serial` |
| A replaced device's emergency never arrived while its neighbours heard the digests of the unit's new device. | They ignored the status of a unit whose digests arrive, whichever key it had. | A status that declares its key retired draws a direct request for messages, if the unit has a current key. | `emergency_of_a_replaced_device_arrives_while_its_replacement_runs` |
| `order Go --unit 2 -division A` left out the division and exited 0. `order Go --everyone -h` sent the order. | [Every word with one hyphen had become text](words-and-names-on-the-command-line.md). | Except in an emergency, `-h` and an option's name behind one hyphen go to the parser. | `help_and_a_misspelled_option_of_an_order_sign_nothing` |

**Cost.** If the new device's clock is behind, the old device's earlier emergency needs its own cancellation.

**Changed test.** `emergency_under_a_later_key_is_later_whatever_its_serial` also required that an earlier key's emergency with a higher serial ends, which was the first defect. The new test requires that it stays.
