# A listener under fading stopped asking near its deadline

- **Found by:** a trace of `fading-600`, seed 2. After five requests in vain, one crew sent none for 650 ms, and got a bundle 200 ms late.
- **Cause:** Probably the backoff. Under pressure, a listener counted as alone with its loss only towards a holder that had finished pushing the item.
- **Fix:** It also counts as alone after four requests for one item, and then asks any holder without a backoff.
- **Cost:** More requests under independent loss, within their share.
- **Test:** `a_fading_listener_that_asks_in_vain_stops_backing_off`.
