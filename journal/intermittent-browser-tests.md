# Two browser tests failed now and then

Found by a model that ran seven copies of the map's tests on six cores, and read their durations.

- `display.test.js` killed its server before it closed the page. A route handler that was fetching then failed with `ECONNRESET`, in 1 of 6 runs. `closePages` now comes first, and ignores running handlers.
- "a node that restarts alone" waited for a 30 s threshold with Playwright's timeout of 30 s, and had 0.2 s to spare. It now waits longer, and asserts the age at which the alert appears.

The banner's first text lasts under a second, so its test now looks at every frame.

## A later report off the map

A CI run on another machine failed in the map's check, and only the end of its output was kept, which named no test. So `.ci/run` now ends with each failure's name and message, in 2,600 characters.
The next run here failed in "a revoked crew's later report raises an alert at its own position". Nothing shows that the two failures were the same.

- **Wrong guess:** the test taps before the page has the second of its two reports. With the picture delayed by 1 s the test still passed, because the node keeps the first report.
- **The defect was the map's.** A tap fitted the view once, with both points on the margin, and from then on the map followed the entry alone. So the report stayed outside if it arrived after the tap, and left the view when a notice
  moved the entry. The picture and the alerts are separate requests, so the page can have the alert first. A new test forces both orders, and failed before the fix. Which order occurred in CI is not known.

All seven files then ran at once, twice, on two cores of a machine with a load of about 70. Of 144 tests one failed: the page stalled for long enough that the 1,200 live units were stale, and the roll call held that order. That test now waits for the order.
These races were found by reading, and never seen:

| Race | Change |
| --- | --- |
| A double tap needs both taps within the lock's 700 ms | The page's clock stops, and the second tap comes at 699 ms |
| A hold of 1.5 s was timed outside the page, against the page's timer of 1 s | Both are the page's timers, which fire in order |
| A message's button can move, and lock again, in the 100 ms before the click | The wait repeats |
| A server restarts on a port of 127.0.0.1 that another program can take | It has its own address |
| `dpkg --status` succeeds for a package that another check is still unpacking | The state must be `installed` |
| Packages were unpacked while real nodes called `fsync` | They are installed during the builds |

`npm ci --silent` also hid its own errors, and `findOnMap` had no timeout.

## The rate of that defect

CI failed twice in the map's check at 55ba2a2, and neither log was kept. There, the later report's test alone failed 12 of 90 runs, and was the only failure in two full runs. With the fix it passed 50 of 50 beside them.
No other cause was found. At 13%, two failures in a row are unlikely, so another cause is not excluded.
