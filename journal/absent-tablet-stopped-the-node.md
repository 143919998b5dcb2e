# A node did not start without its tablet's link or its tiles

Found by a model tester, on unchanged nodes in a network namespace. It is the mistake of [the missing radio](missing-radio-stopped-the-node.md).

- **Symptom:** A node ran on when its tablet or its drive of tiles was unplugged, and exited 2 at each later start. Its unit signed nothing.
- **Cause:** A missing `udp_interface`, a missing address of `tcp_listen` or `api.listen`, and a basemap without tiles were errors of the configuration.
- **Fix:** Each is a warning. The listeners bind with `IP_FREEBIND`, the UDP output opens its socket once the interface exists, and the basemap is read at a request until it is found.
- **Cost:** A misspelt interface, address or directory no longer stops the node. A map that is open shows later tiles only after a reload.
- **Tests:** `node_signs_after_a_start_without_its_cot_interface`, `server_starts_before_the_host_has_its_address`, and `basemap_that_is_mounted_after_the_start_is_served`.
  The last replaces the row of `bad_configuration_is_refused_by_key` that required an exit for an empty directory, which is what an unmounted drive leaves.
  `node_warns_of_a_basemap_without_tiles` checks that row's message, on a process's standard error.
