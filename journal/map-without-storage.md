# The map never started in a browser that blocks storage

Found by a model that did not write the code, with Chromium and unchanged nodes.

- **Symptom:** With "Don't allow sites to save data", the map stayed at "Connecting", without a banner.
- **Cause:** Reading `localStorage` throws there.
- **Fix:** `storage.js` keeps a value in memory if the browser refuses it.
- **Cost:** In such a browser, a reload forgets the token, the theme and the acknowledgements.
- **Test:** "the map starts and keeps an acknowledgement in a browser that blocks storage".
