# Events to and from TAK vanished

**Found by** a model that did not write the code, on unchanged processes of 0.5.0, partly from public reports and the peers' source.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Command's client never got the 249th text | Eight chats a second, in the order of the units | Those never sent go first, 256 a second | `command_gets_every_text_before_any_repeat_and_a_new_one_first` |
| Two messages with one code could not be acknowledged | Codes have four digits | The answer gives longer ones | The same |
| A drawing of over 16 KiB, or a colleague's, gave no zone and no answer | The limit, and the check of its creator | 128 KiB, and any creator | `forwarded_and_large_drawings_are_signed_and_cost_no_emergency` |
| A CASEVAC request, an unnamed marker, a deletion or a malformed event got no answer | Only four kinds were answered | All but tracks, receipts and control messages are | `each_event_that_is_not_signed_is_answered_and_a_chat_is_signed_once` |
| A chat on two connections was signed twice | Its `uid` was not compared | The last 256 are | The same |
| A marker with an outline was signed as a point | `shape/polyline` was not read | It is, and a marker's ellipse too | `marker_with_a_shape_is_that_shape` |
| A kill lost a drawing that had come back | The zone was sent before its store | It waits for the store's outcome | `drawing_returns_only_after_the_outcome_of_its_store` |
| FreeTAKServer kept one event of a write, and OpenTAKServer lost a large perimeter | Their readers mishandle declarations, and events that share a read | No declaration, and one TLS record for each event | `test_server_gets_each_event_in_its_own_record` |

The test of drawings had been changed to wait for a neighbour's copy before its kill. It now kills at the drawing's return, with the neighbour cut off.

**Cost.** A user gets a chat line for each marker that is no zone, once in ten minutes if ATAK repeats it. On a slow disk the node's own TAK clients get a drawn zone up to 15 s after the mesh. A TLS record costs 22 bytes.

## Found by a second model

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The 911 of a client that reset its connection was refused | Its address was read after the reset | It comes from `accept` | `beacon_of_a_connection_that_was_reset_before_its_accept_is_signed` |
| An order of 20 h ago read as new | A client dates a chat at its arrival | After a minute the text has its time | `command_gets_every_text_before_any_repeat_and_a_new_one_first` |
| A flying drone was labelled `LANDED` | The label ignored the rule of the alerts | It uses that rule | `drone_that_flies_is_not_labelled_as_landed` |
| Spot fires in one placemark with a polygon were dropped | Any such point counted as a label | Only one within the polygon's bounds does | `points_away_from_their_placemarks_polygon_are_zones_too` |
