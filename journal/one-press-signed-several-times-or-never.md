# One press on the map was signed several times, or never

- **Found by:** models that did not write the code, with Chromium on real nodes.
- **How it showed:** Holding SOS sent nothing while the page showed an open emergency of the unit. A second press with a text was dropped while the first was unsent, and a reload dropped both.
  A paused node or a lost answer turned one press into three emergencies. With 11 maps open and a slow disk, one order was signed up to 16 times. A failure behind another dialog was never shown.
- **Cause:** A request had no identity, so the page guessed from its last answer whether to send. The full connection table closed the POST that waited for the disk, and Chromium repeated it.
- **Fix:** Each press or dialog has an `Idempotency-Key`. The node runs such a request to its end in a task of its own, and repeats its answer once it has signed, also if the disk failed (`is_signed`).
  The page queues every press in `sessionStorage`, and advises a call by voice from the first moment. A waiting POST is the last connection to close. A failed dialog returns with its text.
- **Tests:** `tests/api/repeats.rs` of the node, and the first five of the map's `requests.test.js`.
- **Cost:** The node keeps the last 1,024 answers in memory. Ten holds during an outage are ten requests.
- **Still open:** A node that restarts between signing and answering signs the repeat too. A stored key would close that, and must not delay the emergency.
