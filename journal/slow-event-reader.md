# A slow reader got events that were 23 s old

- **Found by:** a model that did not write the code, on running processes. The reader took 3 kB/s from a small fleet.
- **Cause:** The HTTP library and the socket each queued 64 KiB, which is dozens of a small fleet's states.
- **Fix:** A picture is built only once the socket has under 1 KiB unsent. The client's own receive buffer still ages.
- **Cost:** A second descriptor for each connection.
- **Test:** `pictures_do_not_queue_for_a_reader_that_pauses`.
