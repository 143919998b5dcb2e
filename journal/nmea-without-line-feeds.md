# NMEA datagrams without a line feed were read every 16 KiB

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** The unit was live in 4% of the samples.
- **Cause:** The reader waited for a line feed.
- **Fix:** A sentence ends with its checksum, on links and in files.
- **Cost:** None known.
- **Tests:** `udp_server_that_sends_sentences_without_line_feeds_is_read`.
