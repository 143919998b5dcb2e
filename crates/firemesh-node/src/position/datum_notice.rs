//! Tells command which positions were taken for WGS 84 before the receiver declared another datum.
//! Signed positions cannot be changed, and the text enters the history beside them.

use std::thread;
use std::time::Duration;

use firemesh_interop::time::format_time;
use firemesh_types::{MessageBody, UnixMs};

use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::warning::{ThrottledWarning, print_warning};

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct DatumNotice {
    /// The times of the first and the last fix.
    fix_times_ms: Option<[UnixMs; 2]>,
    /// A boot sends one text at most, so that a receiver cannot use up the crew's quota.
    has_seen_other_datum: bool,
}

impl DatumNotice {
    pub fn observe_fix(&mut self, time_ms: UnixMs) {
        self.fix_times_ms.get_or_insert([time_ms; 2])[1] = time_ms;
    }

    /// Call it while the receiver is on another datum than WGS 84.
    pub fn send_once(&mut self, node: &NodeHandle) {
        if std::mem::replace(&mut self.has_seen_other_datum, true) {
            return;
        }
        let Some([first, last]) = self.fix_times_ms.map(|times| times.map(format_time)) else {
            return;
        };
        let text = format!(
            "This unit's positions from {first} to {last} may be off by 100 m or more: its \
             receiver then declared a datum other than WGS 84."
        );
        let node = node.clone();
        // The rate of texts may refuse it for a while, which must not delay the positions.
        let sender = spawn_essential_thread("datum-notice", move || {
            let body = MessageBody::Text { text };
            let mut warning = ThrottledWarning::default();
            while let Err(refusal) = node.sign_messages(vec![body.clone()], drop) {
                warning.print(format_args!("cannot report the datum yet: {refusal}"));
                thread::sleep(RETRY_INTERVAL);
            }
        });
        if let Err(error) = sender {
            print_warning(format_args!("cannot report the datum: {error}"));
        }
    }
}
