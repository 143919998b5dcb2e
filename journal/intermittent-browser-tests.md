# Two browser tests failed now and then

Found by a model that ran seven copies of the map's tests on six cores, and read their durations.

- `display.test.js` killed its server before it closed the page. A route handler that was fetching then failed with `ECONNRESET`, in 1 of 6 runs. `closePages` now comes first, and ignores running handlers.
- "a node that restarts alone" waited for a 30 s threshold with Playwright's timeout of 30 s, and had 0.2 s to spare. It now waits longer, and asserts the age at which the alert appears.

The banner's first text lasts under a second, so its test now looks at every frame.
