# A hub that filled its history passed 64 MiB

- **Found by** six runs of `target/four-nets-2400` as real processes, in which the restarted hub took 66 to 94 MiB.
- **Reproduced** with two processes: `cargo bench --bench hub_memory -- 80` feeds two hubs the bundles of 2,400 units, and starts the second late. That one took 60.0 MiB, and the first 49 at the same age.
- **Cause.** heaptrack showed 10 MB of decoded runs. A response of the filling has up to 256 KiB of bundles, and all of them were decoded and verified at once, at 40 times their length.
- **Fix.** They are decoded and verified 600 runs at a time. The second hub then took 48.4 MiB, in a build whose code needs 2 MiB less. Among 2,403 processes the hubs took 59.5 and 56.3 MiB, and the command post 54.2.
- **Test.** `hub_that_fills_its_history_needs_no_more_memory_for_a_full_window`.
