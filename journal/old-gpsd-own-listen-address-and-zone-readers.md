# Four faults of a node's inputs and outputs

**Found by** models that did not write the code, in 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With gpsd before 3.20, a drone had no height and no warning | Only `altHAE` and `altMSL` were read | An NMEA receiver's `alt` is GGA's height above sea level. A binary receiver's depends on the driver, so it stays unknown, and the status says why. | `nmea_receiver_has_a_height_and_a_binary_one_a_warning` |
| A radio whose `listen` was the host's own address heard nothing | Such a socket gets no multicast and no broadcast | With those destinations it binds only the port | `test_listen_on_the_own_address_receives_the_mesh` |
| A crew with four unreceived texts never reported its receiver's datum | The text was tried once | It is tried until it is signed | `datum_notice_waits_for_the_rate_of_texts` |
| 40 slow readers of `/v1/zones` took a node from 41 to 81 MiB | Each held a whole body | Each shape is encoded as it is sent | `large_zone_list_is_streamed_and_whole` |

**Changed test.** `test_settings_that_cannot_work_are_named` has a `listen` with another port, because the own address now works.

**Cost.** A zone list of over 64 KiB has no `Content-Length`.
