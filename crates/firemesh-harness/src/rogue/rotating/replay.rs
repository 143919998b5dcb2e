//! `replay`: sends recorded frames again, and old bundles in fresh broadcasts of its own.
//!
//! A recorded frame fails the check of its time. An old bundle is valid for ever.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_proto::Output;
use firemesh_types::FrameType;
use rand::Rng;

use super::frames::encode_item;
use super::transmitter::{Transmitter, build_broadcast};
use crate::rogue::behavior::{Behavior, Context, Pacer};
use crate::rogue::replay::Replay;

/// About a forwarder's rate of bundles.
const BUNDLE_RATE_HZ: f64 = 10.0;
const KEPT_ITEM_COUNT: usize = 4096;

pub struct BundleReplay {
    frames: Replay,
    transmitter: Transmitter,
    /// The bundles that the honest protocol has decoded, newest first.
    items: VecDeque<Vec<u8>>,
    pacer: Pacer,
}

impl BundleReplay {
    pub fn new(context: &Context) -> Self {
        Self {
            frames: Replay::new(context),
            transmitter: Transmitter::default(),
            items: VecDeque::new(),
            pacer: Pacer::new(BUNDLE_RATE_HZ, context.now),
        }
    }
}

impl Behavior for BundleReplay {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.frames.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Verify { job, .. } = &output {
            // An uplink's bundle of one member would use up the rogue's budget at a listener.
            for bundle in job.bundles.iter().filter(|bundle| bundle.runs().len() > 1) {
                self.items.push_front(encode_item(bundle));
            }
            self.items.truncate(KEPT_ITEM_COUNT);
        }
        let output = self.transmitter.restamp_output(context, output);
        self.frames.filter_output(context, output)
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        for _ in 0..self.pacer.take_due_count(context.now) {
            if context.can_transmit() && !self.items.is_empty() {
                let item = &self.items[context.rng.random_range(0..self.items.len())];
                let broadcast = build_broadcast(context, vec![item]);
                let frame = self.transmitter.encode_broadcast(context, broadcast, &[]);
                context.broadcast_frame(frame, FrameType::Junk);
            }
        }
        self.frames.poll(context)
    }
}
