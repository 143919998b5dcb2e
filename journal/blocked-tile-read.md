# One blocked tile read stopped the API

- **Found by:** a model that did not write the code, on running processes. A FIFO stood in for a hung disk.
- **Cause:** The API's only thread read the file.
- **Fix:** Tiles are read on other threads and fail with 503 after 2 s. With four reads stalled, more are refused at once, so that
  they do not take a browser's connections. A track waits at most 10 s for the history.
- **Test:** `blocked_tile_read_fails_alone`.
