//! Counts how often a run has been asked for, so that other nodes' notices stop standing in for it.
//!
//! A liar can aim the expected notice at a holder, which then omits its own. But the audit asks again,
//! and each request makes four times as many holders publish whatever they hear.

use std::collections::BTreeMap;

use firemesh_types::{KeyId, Slot};

use crate::parameters::*;

/// The least time between two requests that count. It doubles with each, up to `MAX_REQUEST_COUNT`.
const REQUEST_INTERVAL_MS: Ms = 5000;
const MAX_REQUEST_COUNT: u8 = 7;
/// The least time between two prompt requests, which follow a change of connectivity.
const PROMPT_INTERVAL_MS: Ms = 4000;
const MIN_HOLDER_COUNT: f64 = 0.25;
const MAX_RUN_COUNT: usize = 8192;

/// A run, by its last slot and its key.
pub type RunId = (Slot, KeyId);

#[derive(Default)]
pub struct RequestLog(BTreeMap<RunId, Entry>);

struct Entry {
    count: u8,
    counted_ms: Ms,
    requested_ms: Ms,
}

impl RequestLog {
    /// Returns `None` if the last request is too recent, and otherwise how many of the run's holders
    /// should publish on average even if another node does. That is never 0, because liars can fill the log.
    pub fn add_request(&mut self, now_ms: Ms, run: RunId, is_prompt: bool) -> Option<f64> {
        if self.0.len() >= MAX_RUN_COUNT {
            self.0.pop_first();
        }
        let entry = self.0.entry(run).or_insert(Entry {
            count: 0,
            counted_ms: NEVER,
            requested_ms: NEVER,
        });
        if now_ms - entry.counted_ms >= (REQUEST_INTERVAL_MS << entry.count) / 2 {
            (entry.count, entry.counted_ms) = (MAX_REQUEST_COUNT.min(entry.count + 1), now_ms);
        } else if !is_prompt || now_ms - entry.requested_ms < PROMPT_INTERVAL_MS {
            return None;
        }
        entry.requested_ms = now_ms;
        Some(4f64.powi((entry.count - 1).into()) - 1.0 + MIN_HOLDER_COUNT)
    }
}
