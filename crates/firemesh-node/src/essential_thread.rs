//! Threads that the node cannot run without.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{io, process, thread};

/// A panic in `work` aborts the process, so that a service manager restarts the node. Otherwise
/// the node would look alive, with the last status of that thread, and wait for a reply for ever.
#[expect(clippy::disallowed_methods, reason = "this is the replacement")]
pub(crate) fn spawn_essential_thread(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let run_or_abort = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(run_or_abort)
        .map(drop)
}
