# A card showed one proof and saved another

Found by a model that tested the map. A unit's second key was marked while its card was open.

**Cause.** The card fetched a proof once, and the button asked for the newest.

**Fix.** The card fetches the proof of a newer mark, and the button asks for the key epoch that the card shows.

**Test.** "the card saves the proof that it shows, and follows a newer mark" in `edited-answers.test.js`.
