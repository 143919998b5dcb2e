# An expiry, or one client's wrong time, withheld the all-clear

- **Found by:** a model that did not write the code, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In a load run, nearly all of 24 idle nodes read `catching_up` for 7 s after a drop zone expired. | Nodes notice an expiry up to a second apart. A neighbour's count from that second stood for 10 s, although its next summary agreed. | A later summary of the same neighbour lowers that count. |
| A hub stayed `catching_up` beside one client whose receiver was an hour behind. | That client kept an expired zone, which the hub refused. The radio drops the frames of such a unit, and the backhaul does not. | While others confirm the node's time, the summaries of a peer with another time count only until its first answer to an inventory. |

- **Tests:** `neighbours_that_expire_a_message_a_second_later_cause_no_lag` and `a_peer_with_a_wrong_time_withholds_the_all_clear_only_until_its_first_answer`. Both failed before.
- **Cost:** A hub can give an all-clear while its rate refuses a message of a peer with a wrong time. It still asks for that message again. Neither fix changes what a node sends.
- **What remains:** On the radio, the count stands until that same neighbour's next digest arrives, so an expiry can still withhold the all-clear for some seconds.
