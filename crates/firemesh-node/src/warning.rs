//! Warnings about conditions that last, such as an unplugged device.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, Instant};

const REPEAT_INTERVAL: Duration = Duration::from_secs(60);

/// Unlike `eprintln!`, it does not panic if standard error is a file on a full disk.
pub(crate) fn print_warning(message: impl Display) {
    let _ = writeln!(io::stderr(), "warning: {message}");
}

/// Prints at most one warning a minute.
#[derive(Debug, Default)]
pub(crate) struct ThrottledWarning {
    printed_at: Option<Instant>,
}

impl ThrottledWarning {
    pub fn print(&mut self, message: impl Display) {
        if (self.printed_at).is_none_or(|time| time.elapsed() >= REPEAT_INTERVAL) {
            self.printed_at = Some(Instant::now());
            print_warning(message);
        }
    }
}
