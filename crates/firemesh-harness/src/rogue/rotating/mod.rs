//! The behaviours in their strongest form against the rotating protocol.

mod blackhole;
mod branch_sender;
mod censor;
mod equivocate;
mod forge;
mod fork;
mod frames;
mod junk;
mod leech;
mod message_flood;
mod observer;
mod pollute;
mod rebundler;
mod replay;
mod runs;
mod steering;
mod transmitter;

use super::Role;
use super::behavior::{Behavior, Context};
use super::flood::Flood;
use crate::scenario::BehaviorKind;

pub fn create_behavior(role: &Role, context: &mut Context) -> Box<dyn Behavior> {
    match role.entry.behavior {
        BehaviorKind::Flood => {
            let source = junk::RotatingJunk::new(role, context);
            Box::new(Flood::new(role, context, source))
        }
        BehaviorKind::Replay => Box::new(replay::BundleReplay::new(context)),
        BehaviorKind::Forge => Box::<forge::Forge>::default(),
        BehaviorKind::Equivocate => Box::new(equivocate::Equivocate::new(role, context)),
        BehaviorKind::Fork => Box::new(fork::Fork::new(context)),
        BehaviorKind::Blackhole => Box::new(blackhole::Blackhole::new(role)),
        BehaviorKind::Censor => Box::new(censor::Censor::new(role)),
        BehaviorKind::Pollute => Box::new(pollute::Pollute::new(context)),
        BehaviorKind::FloodMessages => Box::<message_flood::MessageFlood>::default(),
        BehaviorKind::Leech => Box::new(leech::Leech::new(role, context)),
    }
}
