//! Notices that no neighbour shares the node's time. Anyone can send a stale frame, so this only
//! informs the operator.

use std::time::Duration;

use firemesh_types::Monotonic;

/// Stale frames must arrive for this long, with no agreement between them, to be a conflict.
const CONFLICT_DELAY: Duration = Duration::from_secs(3);
const CONFLICT_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct PeerTimeCheck {
    /// The first and the last stale frame since a peer agreed.
    stale_span: Option<(Monotonic, Monotonic)>,
    has_any_peer_agreed: bool,
    /// The node has jumped away from a time that a peer shared.
    is_jump_unconfirmed: bool,
}

impl PeerTimeCheck {
    /// Takes a frame whose time is too far from the node's, in either direction. Once a peer has
    /// confirmed the node's time, such a frame has only waited for the air, or is a replay.
    pub fn note_stale_frame(&mut self, now: Monotonic) {
        if !self.has_any_peer_agreed {
            self.note_other_time(now);
        }
    }

    /// Takes an authenticated time that no delay explains.
    pub(super) fn note_other_time(&mut self, now: Monotonic) {
        let first_at = self
            .get_recent_span(now)
            .map_or(now, |(first_at, _)| first_at);
        self.stale_span = Some((first_at, now));
    }

    /// Takes an authenticated time of a peer that matches the node's.
    pub fn note_agreement(&mut self) {
        *self = Self {
            has_any_peer_agreed: true,
            ..Self::default()
        };
    }

    pub(super) fn note_jump(&mut self) {
        self.is_jump_unconfirmed = self.has_any_peer_agreed;
    }

    pub(super) fn has_conflict(&self, now: Monotonic) -> bool {
        self.is_jump_unconfirmed
            || (self.get_recent_span(now))
                .is_some_and(|(first_at, last_at)| last_at - first_at >= CONFLICT_DELAY)
    }

    fn get_recent_span(&self, now: Monotonic) -> Option<(Monotonic, Monotonic)> {
        self.stale_span
            .filter(|(_, last_at)| now - *last_at < CONFLICT_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(elapsed_ms: u64) -> Monotonic {
        Monotonic::from_micros(elapsed_ms * 1000)
    }

    #[test]
    fn stale_frames_are_a_conflict_only_while_no_peer_agrees() {
        let mut check = PeerTimeCheck::default();
        for elapsed_ms in [0, 1500, 3000] {
            assert!(!check.has_conflict(at_ms(elapsed_ms)));
            check.note_stale_frame(at_ms(elapsed_ms));
        }
        assert!(check.has_conflict(at_ms(3000)));
        assert!(!check.has_conflict(at_ms(13_000)));
        check.note_agreement();
        check.note_stale_frame(at_ms(3500));
        assert!(!check.has_conflict(at_ms(3500)));
    }

    #[test]
    fn late_frames_do_not_contradict_a_confirmed_time() {
        let mut check = PeerTimeCheck::default();
        check.note_agreement();
        for elapsed_ms in (0..20_000).step_by(500) {
            check.note_stale_frame(at_ms(elapsed_ms));
            assert!(!check.has_conflict(at_ms(elapsed_ms)));
        }
        check.note_other_time(at_ms(20_000));
        check.note_other_time(at_ms(23_000));
        assert!(check.has_conflict(at_ms(23_000)));
    }

    #[test]
    fn a_jump_away_from_a_shared_time_is_a_conflict_until_a_peer_agrees() {
        let mut check = PeerTimeCheck::default();
        check.note_jump();
        assert!(!check.has_conflict(at_ms(0)));
        check.note_agreement();
        check.note_jump();
        assert!(check.has_conflict(at_ms(3_600_000)));
        check.note_agreement();
        assert!(!check.has_conflict(at_ms(3_600_000)));
    }
}
