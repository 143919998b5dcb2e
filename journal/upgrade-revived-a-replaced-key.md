# An upgrade revived a replaced key

- **Found by:** a model that did not write the code, on real processes. 937a18a refused the old key of `rotate --at` at once. After the upgrade it was trusted until that time.
- **Cause:** A certificate's first slot had got a new meaning.
- **Fix:** Only a certificate with bit 62 of that field set leaves the earlier keys valid. So all nodes agree, whatever their disks hold.
- **Cost:** Five bytes in a scheduled certificate.
- **Test:** `key_that_the_previous_release_refused_stays_refused`, with a file that 937a18a issued.
