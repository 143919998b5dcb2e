//! The thief of a replaced key: an honest protocol with the old identity and a false position.
//!
//! An honest protocol stops signing once it learns that its key is replaced. The thief then starts
//! a new one that has forgotten this, so the old key stays in use until the end of the run.

use std::time::Duration;

use firemesh_check::record::SignedUpdate;
use firemesh_proto::{Boot, Input, Output, Protocol};
use firemesh_types::{KeyId, Monotonic, ProtocolStatus, SigningState};

use super::{FromRogue, ProtocolFactory};

const STATUS_CHECK_PERIOD: Duration = Duration::from_millis(500);

pub struct Thief {
    protocol: Box<dyn Protocol>,
    factory: ProtocolFactory,
    boot: Boot,
    next_status_check: Monotonic,
    /// A retired protocol gets no more input. Its successor starts when no answer is outstanding.
    is_retired: bool,
    outstanding_answer_count: usize,
}

impl Thief {
    pub fn new(protocol: Box<dyn Protocol>, factory: ProtocolFactory, boot: Boot) -> Self {
        Self {
            protocol,
            factory,
            next_status_check: boot.now,
            boot,
            is_retired: false,
            outstanding_answer_count: 0,
        }
    }

    fn restart_protocol(&mut self, now: Monotonic) {
        self.boot.wall_clock_ms += (now - self.boot.now).as_millis() as i64;
        self.boot.now = now;
        self.boot.seed = blake3::hash(&self.boot.seed).into();
        self.protocol = (self.factory)(self.boot.clone());
        self.is_retired = false;
    }

    /// The record has no feed for a thief, so what it signs goes to the director.
    fn inspect_outputs(&mut self, outputs: &mut [Output]) {
        for output in outputs {
            match *output {
                Output::Transmit { .. }
                | Output::Store { .. }
                | Output::Load(_)
                | Output::Verify { .. } => {
                    self.outstanding_answer_count += 1;
                }
                Output::Feed(ref event) => {
                    if let Some(update) = SignedUpdate::from_event(event) {
                        *output = Output::Harness(FromRogue::Signed(update).encode());
                    }
                }
                _ => {}
            }
        }
    }
}

impl Protocol for Thief {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        let answer_count = match input {
            Input::FramesSent(_, count) => count,
            Input::Stored { .. } | Input::Loaded { .. } | Input::Verified { .. } => 1,
            _ => 0,
        };
        self.outstanding_answer_count = self.outstanding_answer_count.saturating_sub(answer_count);
        if !self.is_retired {
            let first_index = outputs.len();
            self.protocol.handle_input(now, input, outputs);
            self.inspect_outputs(&mut outputs[first_index..]);
        }
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        if now >= self.next_status_check {
            self.next_status_check = now + STATUS_CHECK_PERIOD;
            self.is_retired = self.protocol.get_status(now).signing == SigningState::KeyRetired;
        }
        if self.is_retired {
            if self.outstanding_answer_count > 0 {
                return self.next_status_check;
            }
            self.restart_protocol(now);
        }
        let first_index = outputs.len();
        let next_poll = self.protocol.poll(now, outputs);
        self.inspect_outputs(&mut outputs[first_index..]);
        next_poll.min(self.next_status_check)
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.protocol.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.protocol.export_proof(key)
    }
}
