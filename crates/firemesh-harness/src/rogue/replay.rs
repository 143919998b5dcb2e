//! `replay`: sends recorded frames again, its own and others', from 0.1 s to minutes old.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::behavior::{Behavior, Context, Pacer};

/// A rogue that filled its queue would be a flooder, which the scenario scripts separately.
const RATE_HZ: f64 = 50.0;
const MIN_AGE: Duration = Duration::from_millis(100);
const MAX_RECENT_AGE: Duration = Duration::from_secs(4);
const MAX_FRAME_COUNT: usize = 8192;

pub struct Replay {
    pacer: Pacer,
    /// The frames that may still pass a freshness check.
    recent: VecDeque<(Monotonic, Vec<u8>)>,
    /// A uniform sample of all older frames.
    archive: Vec<Vec<u8>>,
    archived_count: usize,
}

impl Replay {
    pub fn new(context: &Context) -> Self {
        Self {
            pacer: Pacer::new(RATE_HZ, context.now),
            recent: VecDeque::new(),
            archive: Vec::new(),
            archived_count: 0,
        }
    }

    fn archive_old_frames(&mut self, context: &mut Context) {
        loop {
            let is_full = self.recent.len() > MAX_FRAME_COUNT;
            let Some((_, frame)) = self
                .recent
                .pop_front_if(|(time, _)| is_full || context.now - *time > MAX_RECENT_AGE)
            else {
                return;
            };
            self.archived_count += 1;
            if self.archive.len() < MAX_FRAME_COUNT {
                self.archive.push(frame);
            } else if let Some(entry) = self
                .archive
                .get_mut(context.rng.random_range(0..self.archived_count))
            {
                *entry = frame;
            }
        }
    }

    fn draw_frame(&self, context: &mut Context) -> Option<&Vec<u8>> {
        if context.rng.random_bool(0.5) && !self.archive.is_empty() {
            return self.archive.choose(&mut context.rng);
        }
        // Log-uniform, so that the ages just above the minimum are well covered.
        let age = MIN_AGE.mul_f64(
            MAX_RECENT_AGE
                .div_duration_f64(MIN_AGE)
                .powf(context.rng.random()),
        );
        let older_count = self
            .recent
            .partition_point(|(time, _)| context.now - *time >= age);
        Some(&self.recent.get(older_count.checked_sub(1)?)?.1)
    }
}

impl Behavior for Replay {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.recent.push_back((context.now, frame.to_vec()));
        self.archive_old_frames(context);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Transmit { frame, .. } = &output {
            self.observe_frame(context, frame);
        }
        Some(output)
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        for _ in 0..self.pacer.take_due_count(context.now) {
            if context.can_transmit()
                && let Some(frame) = self.draw_frame(context)
            {
                context.broadcast_frame(frame.clone(), FrameType::Junk);
            }
        }
        Duration::from_secs_f64(1.0 / RATE_HZ)
    }
}
