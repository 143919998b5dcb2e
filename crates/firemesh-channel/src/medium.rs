//! An external model of channel access and interference, in place of the collision-free scheduler.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use crate::{Frame, Position, RadioSet};

/// The channel still applies ranges, partitions, hop keys, jamming and fading to the receivers that
/// the medium reports.
pub trait Medium: Send {
    /// `positions` has one element for each radio. That of an unused radio is infinite.
    fn set_positions(&mut self, positions: &[Position]);

    /// The two radios neither hear nor disturb each other.
    fn block_link(&mut self, first: usize, second: usize);

    /// Queues a frame of `length` bytes at `now`, which is not before the last [`Medium::advance`].
    fn enqueue_frame(&mut self, now: Duration, radio: usize, frame_id: u64, length: usize);

    /// Discards the frames of `radio` that are not yet on air.
    fn clear_queue(&mut self, radio: usize);

    /// Runs the medium until `now`, and returns the frames that have completed since the last call.
    fn advance(&mut self, now: Duration) -> io::Result<Vec<CompletedFrame>>;
}

#[derive(Debug, PartialEq)]
pub struct CompletedFrame {
    pub frame_id: u64,
    pub start: Duration,
    pub end: Duration,
    /// The radios that decoded the frame.
    pub receivers: RadioSet,
}

/// Receptions at the transmitter's neighbours, and those that the medium lost before any jamming.
#[derive(Clone, Copy, Debug, Default)]
pub struct Collisions {
    pub offered_count: u64,
    pub lost_count: u64,
}

/// A medium with the frames that it holds.
pub(crate) struct AttachedMedium<P> {
    pub medium: Box<dyn Medium>,
    /// The first failure, after which no frame completes.
    pub error: Option<io::Error>,
    frames: BTreeMap<u64, QueuedFrame<P>>,
    next_frame_id: u64,
}

pub(crate) struct QueuedFrame<P> {
    pub radio: usize,
    pub frame: Frame<P>,
    /// The radio was switched off. The frame completes only if it was already on air.
    pub is_transmitter_reset: bool,
    enqueue_time: Duration,
}

impl<P> AttachedMedium<P> {
    pub fn new(medium: Box<dyn Medium>) -> Self {
        Self {
            medium,
            error: None,
            frames: BTreeMap::new(),
            next_frame_id: 0,
        }
    }

    pub fn enqueue_frame(&mut self, now: Duration, radio: usize, frame: Frame<P>) {
        (self.medium).enqueue_frame(now, radio, self.next_frame_id, frame.length);
        let queued = QueuedFrame {
            radio,
            frame,
            is_transmitter_reset: false,
            enqueue_time: now,
        };
        self.frames.insert(self.next_frame_id, queued);
        self.next_frame_id += 1;
    }

    pub fn clear_queue(&mut self, radio: usize) {
        self.medium.clear_queue(radio);
        for queued in self.frames.values_mut() {
            queued.is_transmitter_reset |= queued.radio == radio;
        }
    }

    /// Returns the frames that have completed by `now`, in the order of their ends.
    pub fn advance(&mut self, now: Duration) -> Vec<(QueuedFrame<P>, CompletedFrame)> {
        if self.error.is_some() {
            return Vec::new();
        }
        self.collect_frames(now).unwrap_or_else(|error| {
            self.error = Some(error);
            Vec::new()
        })
    }

    fn collect_frames(
        &mut self,
        now: Duration,
    ) -> io::Result<Vec<(QueuedFrame<P>, CompletedFrame)>> {
        let mut completed_frames = self.medium.advance(now)?;
        completed_frames.sort_by_key(|completed| completed.end);
        let match_frame = |completed: CompletedFrame| {
            let CompletedFrame {
                frame_id,
                start,
                end,
                ..
            } = completed;
            let queued = (self.frames.remove(&frame_id))
                .ok_or_else(|| io::Error::other(format!("frame {frame_id} is not queued")))?;
            if ![queued.enqueue_time, start, end, now].is_sorted() {
                return Err(io::Error::other(format!(
                    "frame {frame_id} lasts from {start:?} to {end:?}, expected an interval within {:?} to {now:?}",
                    queued.enqueue_time
                )));
            }
            Ok((queued, completed))
        };
        completed_frames.into_iter().map(match_frame).collect()
    }
}
