//! Sends each branch of a forked log to its own audience.
//!
//! An uplink would reach one relay, which publishes it. A stream reaches ordinary nodes, which
//! publish nothing unless they notice the conflict.

use std::time::Duration;

use firemesh_alternatives::aggregate::wire::header::FrameKind;
use firemesh_log::HashedUpdate;
use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic, UnitId};

use super::observer::get_frame_kind;
use super::stream_writer::{StreamWriter, build_bundle, encode_symbol};
use crate::rogue::behavior::Context;
use crate::rogue::{Audience, Label};

/// Long enough to outlast a jamming burst, and short enough for the update to stay recent.
pub const SEND_DURATION: Duration = Duration::from_millis(1500);
const FRAME_INTERVAL: Duration = Duration::from_millis(35);

pub struct BranchSender {
    writer: StreamWriter,
    branches: Vec<Branch>,
    next_frame_at: Monotonic,
    end: Monotonic,
}

struct Branch {
    audience: Vec<UnitId>,
    symbol: Vec<u8>,
    label: Label,
}

impl BranchSender {
    pub fn new(context: &mut Context) -> Self {
        Self {
            writer: StreamWriter::new(context),
            branches: Vec::new(),
            next_frame_at: context.now,
            end: context.now,
        }
    }

    /// Signs each update, and repeats it to its audience for [`SEND_DURATION`] or until the next call.
    pub fn send_updates(
        &mut self,
        context: &mut Context,
        updates: impl IntoIterator<Item = (HashedUpdate, Vec<UnitId>)>,
    ) {
        self.writer.begin_symbol();
        self.end = context.now + SEND_DURATION;
        self.branches.clear();
        for (update, audience) in updates {
            context.report_update(&update);
            self.branches.push(Branch {
                audience,
                symbol: encode_symbol(build_bundle(
                    &context.boot.identity,
                    context.scheme,
                    &update,
                )),
                label: Label {
                    key: update.key(),
                    sequence: update.slot(),
                    hash: *update.hash(),
                    actors: Audience::ALL,
                },
            });
        }
    }

    /// Withholds the honest protocol's own stream, if it has one, from an audience of this one.
    pub fn filter_output(&self, output: Output) -> Option<Output> {
        let is_relay_frame = matches!(
            get_frame_kind(&output),
            Some(FrameKind::Stream | FrameKind::Announce)
        );
        (self.branches.len() < 2 || !is_relay_frame).then_some(output)
    }

    pub fn poll(&mut self, context: &mut Context) -> Duration {
        if context.now >= self.end {
            self.branches.clear();
        }
        if context.now >= self.next_frame_at {
            self.next_frame_at = context.now + FRAME_INTERVAL;
            if !self.branches.is_empty() && context.can_transmit() {
                self.send_frames(context);
            }
        }
        self.next_frame_at - context.now
    }

    fn send_frames(&mut self, context: &mut Context) {
        let everyone = self
            .branches
            .iter()
            .flat_map(|branch| branch.audience.iter().copied());
        let announce = self.writer.encode_announce(context);
        context.aim_frame(
            announce,
            FrameType::Junk,
            Audience::Only(everyone.collect()),
            Vec::new(),
        );
        for branch in &self.branches {
            // A listener that has seen a forgery in this unit's name drops unsigned frames.
            let frame = self.writer.encode_frame(context, &branch.symbol, true);
            context.aim_frame(
                frame,
                FrameType::Junk,
                Audience::Only(branch.audience.clone()),
                vec![branch.label.clone()],
            );
        }
    }
}
