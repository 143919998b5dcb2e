//! The behaviours that apply to any protocol, because they need not read its frames.

use super::behavior::{Behavior, Context};
use super::flood::{Flood, JunkSource, create_random_junk};
use super::replay::Replay;
use super::{FromRogue, Role};
use crate::scenario::{BehaviorKind, Junk};

/// Reports a harness failure for any other behaviour, so that no protocol passes untested.
pub fn create_behavior(role: &Role, context: &mut Context) -> Option<Box<dyn Behavior>> {
    let name = match role.entry.behavior {
        BehaviorKind::Replay => return Some(Box::new(Replay::new(context))),
        BehaviorKind::Flood if role.entry.junk == Some(Junk::Random) => {
            return Some(Box::new(Flood::new(role, context, RandomJunk)));
        }
        BehaviorKind::Equivocate if role.entry.across_partition == Some(true) => {
            "across_partition".to_owned()
        }
        other => format!("behavior \"{other}\""),
    };
    context.messages.push(FromRogue::Failure(format!(
        "{name} is not implemented for this protocol"
    )));
    None
}

struct RandomJunk;

impl JunkSource for RandomJunk {
    fn observe_frame(&mut self, _context: &Context, _frame: &[u8]) {}

    fn create_junk(&mut self, context: &mut Context) -> Vec<u8> {
        create_random_junk(context, 64)
    }
}
