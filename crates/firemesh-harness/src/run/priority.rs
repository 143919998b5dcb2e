//! Real-time scheduling for the threads that stand in for the air, which never waits for a CPU.
//!
//! It needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO`. Without them, these threads have only their
//! advantage in nice value over the nodes. See journal/launcher-scheduling.md.

use std::thread;

use thread_priority::ThreadPriority;
use thread_priority::unix::{
    RealtimeThreadSchedulePolicy, ThreadSchedulePolicy, set_thread_priority_and_policy,
    thread_native_id,
};

#[derive(Clone, Copy)]
pub enum Urgency {
    /// Feeds wait in a queue, so they only have to keep up on average.
    Feeds = 1,
    Frames = 2,
}

/// Puts the calling thread under `SCHED_FIFO`, if that is permitted. The thread must then start no
/// thread or process, because these would inherit the policy.
pub fn raise_priority(urgency: Urgency) {
    let priority = (urgency as u8)
        .try_into()
        .expect("the value is a valid priority");
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    let _ = set_thread_priority_and_policy(
        thread_native_id(),
        ThreadPriority::Crossplatform(priority),
        policy,
    );
}

/// Runs `work` on a thread with the priority for frames, and leaves the caller's unchanged.
pub fn run_urgently<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let thread = scope.spawn(|| {
            raise_priority(Urgency::Frames);
            work()
        });
        thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
