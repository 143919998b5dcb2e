# The map ignored a tap on an alert just after it had loaded

- **Found by:** the controls of two model-written cases, which acknowledge an alert as soon as the page shows it.
- **Cause:** A check mark ignores taps for 0.7 s after it appears, because they were aimed at whatever it displaced. That included the rows of the first answer.
- **Fix:** Those rows take taps at once. Later alerts keep the delay, so that none is acknowledged unseen.
- **Test:** "an alert of the page's first answer takes a tap at once", in `display.test.js`.
