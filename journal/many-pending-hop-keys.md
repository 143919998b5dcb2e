# Many pending hop keys

- **Found by:** models that did not write the code, on running processes. After four revocations or scheduled rotations, a new device
  started on a key that nobody used yet. With 17 pending keys, the whole fleet stopped sending.
- **Cause:** An identity held four keys, and a node 16 pending ones. Both dropped the oldest, which is the one needed first.
- **Fix:** Neither has a limit. Only the authority can add a key.
- **Cost:** An identity grows by about 40 bytes for each change, and a captured one decrypts all earlier recorded datagrams.
- **Test:** `any_number_of_hop_keys_may_be_pending`.
