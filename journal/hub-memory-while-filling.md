# A hub that filled its history passed 64 MiB

- **Found by** six runs of `target/four-nets-2400` as real processes, in which the restarted hub took 66 to 94 MiB.
- **Reproduced** with two processes: `cargo bench --bench hub_memory -- 80` feeds two hubs the bundles of 2,400 units, and starts the second late. That one took 60.0 MiB, and the first 49 at the same age.
- **Cause.** heaptrack showed 10 MB of decoded runs. A response of the filling has up to 256 KiB of bundles, and all of them were decoded and verified at once, at 40 times their length.
- **Fix.** They are decoded and verified 600 runs at a time. The second hub then took 48.4 MiB, in a build whose code needs 2 MiB less. Among 2,403 processes the hubs took 59.5 and 56.3 MiB, and the command post 54.2.
- **Test.** `hub_that_fills_its_history_needs_no_more_memory_for_a_full_window`.

## A hub that keeps running

The benchmark also showed the first hub growing by 0.5 MiB every 10 s, which no run of two minutes reveals. From 49 MiB, the history's 16 and the tracks' 7 would have made 72 within ten minutes, at gateways too.

| Option | |
| --- | --- |
| Half of the key tables, as above 2,500 keys | Not tried. It saves 7 MiB, and verification is half of such a node's processor time |
| Tracks from disk | Not tried. It saves up to 7 MiB, and each request then verifies bundles |
| **Less history in memory: 12 KiB less for each unit above 1,200, down to 2 MiB** | Chosen. The audit reads the rest from disk |

With `-- 340`, by when every track has its final allocation, the first hub peaked at 58.1 MiB while it answered the second, which took 48.5. No longer run was made.
