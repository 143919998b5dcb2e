# A missing radio interface stopped the node

Found by a model that read the code. A node whose radio was not plugged in, or had no address yet, exited, so it served neither its map nor its stored positions.

**Cause.** Only a failed send led to a second attempt to open the socket.

**Fix.** The node starts without a socket, warns, and tries again each second. **Cost.** A misspelt interface is a repeated warning, not an exit.

**Tests.** `radio_opens_without_its_interface_and_uses_it_once_it_exists`, and `test_radio_that_is_plugged_in_after_the_start_is_used` in namespaces.
