# An autopilot was told of the drones near its old position

- **Found by:** a model that did not write the code, on running processes. After a lost fix or a failed counter write, none of 200
  reports described the drone dead ahead. After a failure before the first signature there were no reports.
- **Cause:** Threats were ranked around the node's own signed position.
- **Fix:** They are ranked around the source's newest fix, or the autopilot's estimate once that fix is late. With neither for 4
  s, all drones that may be in reach take turns. A drone of unknown age gets a warning.
- **Cost:** While they take turns, each of many drones is reported less often, and ArduPilot forgets one after 5 s.
- **Test:** `warning_follows_the_estimate_of_a_drone_that_has_lost_its_fix`,
  `drones_take_turns_while_the_own_position_is_old_or_unknown`.
