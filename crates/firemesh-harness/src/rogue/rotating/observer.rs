//! What a rogue learns by listening: the honest broadcasters in range, and their newest frames.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_dissemination::wire::broadcast::Digest;
use firemesh_link::frame::{Header, Stamp};
use firemesh_types::{Monotonic, UnitId};
use rand::seq::IteratorRandom;

use super::frames::decode_broadcast;
use crate::rogue::behavior::Context;

const BROADCASTER_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Observer {
    pub broadcasters: BTreeMap<UnitId, Broadcaster>,
}

pub struct Broadcaster {
    pub frame: Vec<u8>,
    pub stamp: Stamp,
    pub digest: Option<Digest>,
    heard_at: Monotonic,
}

impl Observer {
    /// Returns the sender of a new broadcast of an honest neighbour.
    pub fn observe_frame(&mut self, context: &Context, frame: &[u8]) -> Option<UnitId> {
        let (Header { sender, .. }, body) = Header::decode(frame)?;
        let (stamp, _) = Stamp::decode(body)?;
        // Other rogues' junk repeats a token, and replays are old.
        let known = self.broadcasters.get(&sender);
        if known.is_some_and(|known| known.stamp.token == stamp.token) {
            return None;
        }
        let (broadcast, _) = decode_broadcast(context, frame)?;
        let age_ms = broadcast.time_ms.abs_diff(context.get_unix_ms());
        if age_ms > 300 || !context.is_honest_neighbour(sender) {
            return None;
        }
        let previous = self.broadcasters.remove(&sender);
        (self.broadcasters).retain(|_, other| context.now - other.heard_at < BROADCASTER_TIMEOUT);
        let broadcaster = Broadcaster {
            frame: frame.to_vec(),
            stamp,
            digest: broadcast.digest.or(previous.and_then(|known| known.digest)),
            heard_at: context.now,
        };
        self.broadcasters.insert(sender, broadcaster);
        Some(sender)
    }

    pub fn draw_broadcaster(&self, context: &mut Context) -> Option<(UnitId, &Broadcaster)> {
        let (unit, broadcaster) = self.broadcasters.iter().choose(&mut context.rng)?;
        Some((*unit, broadcaster))
    }

    /// Returns up to `count` random broadcasters.
    pub fn draw_units(&self, context: &mut Context, count: usize) -> Vec<UnitId> {
        (self.broadcasters.keys().copied()).choose_multiple(&mut context.rng, count)
    }
}
