# A panic left the node half alive

**Found by** a model that read the code and did not write it. It found no reachable panic.

**How it would show.** After a panic in the API, a device link, the flight duty, the CoT listener, the TAK Server client, the alert log or the history's fill, the process ran on.
The last status of that thread, such as `connected`, stayed, and the service's `Restart=always` never fired.

**Cause.** Only the six threads that the protocol waits for used `spawn_essential_thread`.

**Fix.** Every thread of `firemesh-node` uses it, except those of a single CoT connection and one that its caller joins.
A panic hook was rejected: it would also abort for a panic in one HTTP request, which Tokio confines to that request.

**Test.** `crates/firemesh-node/clippy.toml` forbids `thread::Builder::spawn`, so CI's Clippy fails on the earlier code and on any new thread without a stated reason.

**Cost.** A panic in a minor thread now costs a restart of the node.
