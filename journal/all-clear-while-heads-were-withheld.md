# An all-clear while last positions were withheld

- **Found by:** a model that did not write the code, on running processes. A node started after five crews had fallen silent in burned ground. From 11.2 s to 12.4 s its alerts were an empty list.
- **Cause:** `catching_up` ended 10 s after contact, and the protocol withholds old heads for 12 s or more.
- **Fix:** The protocol's status says whether it withholds a head, and the alerts are incomplete for as long.
- **Cost:** The first all-clear can come about 2 s later, or 4 s after the last old head has arrived.
- **Test:** `restarted_node_reports_withheld_positions_until_it_shows_them`, `no_all_clear_is_given_while_a_position_is_withheld`.
