# Destinations that were switched off cut off the others

- **Found by:** a model that did not write the code, with nodes in network namespaces. With 6 running and 30 off, 82 of 2,280 samples were late, by ages of up to 6.2 s.
- **Cause:** Linux holds datagrams for an unresolved neighbour for 3 s, and charges them to the socket, which all destinations shared.
- **Fix:** Each destination has a socket of its own. No sample was then late.
- **Cost:** Datagrams to all but the first destination leave from an ephemeral port.
- **Test:** `each_destination_has_a_socket_of_its_own`.
