# Devices with replaced keys drew 8% of the channel

- **Found by:** a simulation of `hard-heal-600`, compressed to 31 s. Frames with single records had risen from 3% of the channel to 10%.
- **Cause:** Every key request under a retired key was answered with the certificate that retires it, up to five times a second by each neighbour. A thief never stops asking.
- **Fix:** A node answers ten such requests of one unit, and then one in 10 s. Those frames fell to 7%.
- **Cost:** Forged requests can use that up. The retired device hears their answers too if it is running, and otherwise needs up to 10 s.
- **Test:** `a_retired_key_that_never_stops_asking_is_answered_rarely`.
