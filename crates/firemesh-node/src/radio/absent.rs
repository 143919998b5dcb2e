//! The radio of a node that has only a backhaul. It hears nothing, and drops every frame.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use firemesh_types::{FrameType, HopKey, Monotonic, RadioProfile};
use rustix::event::{EventfdFlags, eventfd};

use super::{FlushOutcome, Radio, RadioEvent};

pub struct AbsentRadio {
    /// Never readable.
    descriptor: OwnedFd,
    dropped_count: usize,
}

impl AbsentRadio {
    pub fn open() -> io::Result<Self> {
        Ok(Self {
            descriptor: eventfd(0, EventfdFlags::CLOEXEC)?,
            dropped_count: 0,
        })
    }
}

impl Radio for AbsentRadio {
    fn get_profile(&self) -> RadioProfile {
        RadioProfile {
            has_send_reports: false,
            ..RadioProfile::default()
        }
    }

    fn is_present(&self) -> bool {
        false
    }

    fn may_relay(&self) -> bool {
        false
    }

    fn get_socket(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }

    fn receive(&mut self, _deliver: &mut dyn FnMut(RadioEvent<'_>)) -> io::Result<()> {
        Ok(())
    }

    fn transmit(&mut self, _frame: Vec<u8>, _frame_type: FrameType) {
        self.dropped_count += 1;
    }

    fn load_hop_key(&mut self, _hop_key: HopKey) {}

    fn flush(&mut self, _now: Monotonic) -> io::Result<FlushOutcome> {
        Ok(FlushOutcome {
            sent_frame_count: std::mem::take(&mut self.dropped_count),
            next_flush: None,
        })
    }
}
