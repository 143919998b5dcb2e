//! The IP network of the backhaul: each machine's access link, and the path between two of them.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_check::record::BackhaulRole;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::scenario::{BackhaulSection, Scenario};
use crate::seed::derive_rng;

const HUB_RATE_FACTOR: f64 = 100.0;

pub struct AccessLinks {
    pub config: BackhaulSection,
    pub rng: ChaCha8Rng,
    /// By node.
    links: BTreeMap<usize, AccessLink>,
}

struct AccessLink {
    role: BackhaulRole,
    /// Until when it is busy: sending, and receiving.
    busy_until: [Duration; 2],
}

impl AccessLinks {
    pub fn new(scenario: &Scenario) -> Self {
        let roles = (scenario.groups.iter())
            .flat_map(|group| std::iter::repeat_n(group.backhaul, group.count));
        let links = roles.enumerate().filter_map(|(node, role)| {
            let (role, busy_until) = (role?, [Duration::ZERO; 2]);
            Some((node, AccessLink { role, busy_until }))
        });
        Self {
            config: scenario.backhaul,
            rng: derive_rng(scenario.seed, "backhaul", 0),
            links: links.collect(),
        }
    }

    pub fn get_role(&self, node: usize) -> Option<BackhaulRole> {
        Some(self.links.get(&node)?.role)
    }

    /// Returns each dialer with each of its hubs. Of two hubs, the later one dials.
    pub fn iter_routes(&self) -> impl Iterator<Item = [usize; 2]> {
        let is_hub = |node: usize| self.get_role(node) == Some(BackhaulRole::Hub);
        self.links.keys().flat_map(move |&dialer| {
            (self.links.keys())
                .filter(move |&&hub| is_hub(hub) && (!is_hub(dialer) || hub < dialer))
                .map(move |&hub| [dialer, hub])
        })
    }

    /// `nodes` are the sender and the receiver.
    pub fn get_queue_delay(&self, now: Duration, nodes: [usize; 2]) -> Duration {
        let [sending, receiving] = [0, 1].map(|end| self.links[&nodes[end]].busy_until[end]);
        sending.max(receiving).saturating_sub(now)
    }

    /// Returns when `byte_count` bytes have passed the links of `nodes`, the sender and the receiver.
    pub fn enqueue_bytes(
        &mut self,
        now: Duration,
        nodes: [usize; 2],
        byte_count: usize,
    ) -> Duration {
        let mut time = now;
        for (direction, node) in nodes.iter().enumerate() {
            let link = self.links.get_mut(node).expect("it is on a route");
            let bitrate_bps = f64::from(self.config.bitrate_bps)
                * match link.role {
                    BackhaulRole::Hub => HUB_RATE_FACTOR,
                    BackhaulRole::Client => 1.0,
                };
            time = time.max(link.busy_until[direction])
                + Duration::from_secs_f64((8 * byte_count) as f64 / bitrate_bps);
            link.busy_until[direction] = time;
        }
        time
    }

    pub fn draw_loss(&mut self) -> bool {
        self.rng.random_bool(self.config.loss)
    }

    pub fn draw_round_trip_s(&mut self) -> f64 {
        (self.config.round_trip_ms + self.rng.random_range(0.0..=self.config.jitter_ms)) / 1000.0
    }
}
