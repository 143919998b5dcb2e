//! The baseline's timers. journal/baseline.md records the search that chose them.

use std::time::Duration;

/// A duration that grows with the fleet and with the wait for the channel.
#[derive(Clone, Copy)]
pub struct Timer {
    pub base: Duration,
    pub queue_delay_factor: u32,
}

pub struct Tuning {
    pub slots_per_signature: u64,
    /// The time between the digests of a node that nobody pulls from.
    pub digest_interval: Timer,
    /// How long a neighbour may lack a head before this node sends an early digest.
    pub lag_limit: Timer,
    pub max_early_digest_delay: Timer,
    /// How long a pull from an idle neighbour waits for a busier one to answer.
    pub offer_wait: Timer,
    pub max_pull_delay: Timer,
}

/// The wait for the answer to a pull.
pub const PULL_TIMEOUT: Timer = Timer::new(25, 12);
/// A request within this time of an answer has crossed it.
pub const ANSWER_HOLDOFF: Timer = Timer::new(10, 2);
pub const OWN_HEAD_HOLDOFF: Timer = Timer::new(50, 2);
pub const MIN_DIGEST_INTERVAL: Duration = Duration::from_millis(10);
pub const OFFER_LIFETIME: Duration = Duration::from_millis(400);
pub const RECORD_PULL_INTERVAL: Duration = Duration::from_millis(200);
/// The loads, in heads a second, that halve `digest_interval` and `offer_wait`.
pub const DIGEST_HALVING_LOAD: f64 = 4.0;
pub const OFFER_HALVING_LOAD: f64 = 6.0;

impl Timer {
    const fn new(base_ms: u64, queue_delay_factor: u32) -> Self {
        Self {
            base: Duration::from_millis(base_ms),
            queue_delay_factor,
        }
    }
}

impl Tuning {
    pub fn new(unit_count: u32, is_drone: bool) -> Self {
        // Below the range the timers are short enough, and above it the channel is full.
        let scale = u64::from(unit_count.clamp(30, 240));
        Self {
            slots_per_signature: match unit_count {
                ..=70 => 1,
                71..=130 => 2,
                131..=200 => 3,
                _ => 4,
            },
            digest_interval: Timer::new(if is_drone { scale * 10 / 3 } else { scale * 30 }, 7),
            lag_limit: Timer::new(scale * 2, 18),
            max_early_digest_delay: Timer::new(scale, 24),
            offer_wait: Timer::new(scale * 2, 40),
            max_pull_delay: Timer::new(scale * 3 / 4, 8),
        }
    }
}
