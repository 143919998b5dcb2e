//! Why a device cannot be used, for the status and the log.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use firemesh_types::Monotonic;

use crate::clock::read_monotonic_clock;
use crate::warning::ThrottledWarning;

/// It spans two missed epochs of a 1 Hz receiver.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Clones share one state.
#[derive(Clone, Debug, Default)]
pub struct LinkHealth(Arc<Mutex<Observations>>);

#[derive(Debug, Default)]
struct Observations {
    /// Whether silence is a problem.
    expects_data: bool,
    /// The latest error, until data arrives or a connection lasts.
    failure: Option<String>,
    /// Set only for an output that dials a server.
    is_connected: Option<bool>,
    /// `None` between connections.
    opened_at: Option<Monotonic>,
    last_data_at: Option<Monotonic>,
    /// The first data since the latest message or silence.
    unparsed_since: Option<Monotonic>,
    /// What a decoder last found, and when.
    problem: Option<(Monotonic, String)>,
    failure_warning: ThrottledWarning,
    problem_warning: ThrottledWarning,
}

impl LinkHealth {
    pub(super) fn record_opening(&self, expects_data: bool) {
        let mut state = self.lock_state();
        (state.opened_at, state.expects_data) = (Some(read_monotonic_clock()), expects_data);
    }

    pub(super) fn record_failure(&self, link_name: &str, error: String) {
        let mut state = self.lock_state();
        (state.failure_warning).print(format_args!("{link_name}: {error}; reconnecting"));
        (state.opened_at, state.failure) = (None, Some(error));
    }

    pub(super) fn record_data(&self) {
        let (now, mut state) = (read_monotonic_clock(), self.lock_state());
        if !is_recent(now, state.last_data_at.replace(now)) {
            state.unparsed_since = None;
        }
        state.unparsed_since.get_or_insert(now);
        state.failure = None;
    }

    /// Takes each message of the expected protocol.
    pub(crate) fn record_message(&self) {
        self.lock_state().unparsed_since = None;
    }

    /// `problem` is shown for as long as it is repeated.
    pub(crate) fn record_problem(&self, problem: String) {
        let mut state = self.lock_state();
        state.problem_warning.print(&problem);
        state.problem = Some((read_monotonic_clock(), problem));
    }

    /// For an output that dials a server. `None` stands for a working connection.
    pub(crate) fn set_connection_problem(&self, problem: Option<String>) {
        let mut state = self.lock_state();
        (state.is_connected, state.failure) = (Some(problem.is_none()), problem);
    }

    /// For a problem that only a change of the configuration ends.
    pub fn from_lasting_problem(problem: String) -> Self {
        let health = Self::default();
        health.lock_state().failure = Some(problem);
        health
    }

    pub fn is_connected(&self) -> Option<bool> {
        self.lock_state().is_connected
    }

    pub fn describe_problem(&self, now: Monotonic) -> Option<String> {
        let state = self.lock_state();
        let has_lasted = |since: Option<Monotonic>| since.is_some() && !is_recent(now, since);
        let has_data = is_recent(now, state.last_data_at);
        if let Some((time, problem)) = &state.problem
            && is_recent(now, Some(*time))
        {
            Some(problem.clone())
        } else if state.failure.is_some() && !has_lasted(state.opened_at) {
            state.failure.clone()
        } else if has_data && has_lasted(state.unparsed_since) {
            Some("data arrives that is not in the configured protocol; check the baud rate and the device's output format".into())
        } else {
            (state.expects_data && !has_data && has_lasted(state.opened_at))
                .then(|| "no data arrives; check the device's power, cable and address".into())
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_recent(now: Monotonic, time: Option<Monotonic>) -> bool {
    time.is_some_and(|time| now - time < SILENCE_TIMEOUT)
}
