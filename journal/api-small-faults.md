# A panic in `/v1/usng`, and evicted event streams

- **Found by:** a model that did not write the code, on running processes. A latitude of -0.000000001 closed the connection, and
  64 idle connections displaced a stream that was being read.
- **Cause:** The offset that avoids the library's panic on the equator moved it there. Eviction went by the latest request, and a
  stream makes one.
- **Fix:** Latitudes beside the equator map to one safe value. Up to 32 streams are evicted last.
- **Test:** `every_zone_boundary_converts_and_other_values_are_refused`, `event_stream_outlasts_idle_connections`.
