//! The behaviours in their strongest form against the aggregate protocol.

mod blackhole;
mod branch_sender;
mod censor;
mod equivocate;
mod forge;
mod fork;
mod junk;
mod leech;
mod observer;
mod pollute;
mod rewriter;
mod stream_writer;

use super::Role;
use super::behavior::{Behavior, Context};
use super::flood::Flood;
use super::replay::Replay;
use crate::scenario::BehaviorKind;

pub fn create_behavior(role: &Role, context: &mut Context) -> Box<dyn Behavior> {
    match role.entry.behavior {
        BehaviorKind::Flood => {
            let source = junk::AggregateJunk::new(role.entry.junk.unwrap_or_default(), context);
            Box::new(Flood::new(role, context, source))
        }
        BehaviorKind::Replay => Box::new(Replay::new(context)),
        BehaviorKind::Forge => Box::<forge::Forge>::default(),
        BehaviorKind::Equivocate => Box::new(equivocate::Equivocate::new(role, context)),
        BehaviorKind::Fork => Box::new(fork::Fork::new(context)),
        BehaviorKind::Blackhole => Box::new(blackhole::Blackhole::new(context)),
        BehaviorKind::Censor => Box::new(censor::Censor::new(role)),
        BehaviorKind::Pollute => Box::new(pollute::Pollute::new(context)),
        BehaviorKind::Leech => Box::new(leech::Leech::new(context)),
    }
}
