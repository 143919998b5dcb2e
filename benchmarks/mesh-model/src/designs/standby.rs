//! A sticky backbone with hot standbys. A *server* advertises its bundles and answers requests.
//! A *relay* is a server that also pushes every bundle.

use crate::node::{
    Bundle, Context, Design, Frame, NodeConfig, SIGNATURE_LENGTH, SLOT_MS, Slot, TICK_MS,
    get_parameter, hash_pair,
};
use crate::units::{Unit, UnitSet, estimate_set_length};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

macro_rules! parameter {
    ($name:literal, $default:expr) => {{
        static VALUE: LazyLock<i64> =
            LazyLock::new(|| get_parameter($name, $default as f64) as i64);
        *VALUE
    }};
}

const HEADER_LENGTH: usize = 12;
const ID_LENGTH: usize = 3;
const SYMBOL_LENGTH: usize = 8;
/// One Reed-Solomon word over the members' absolute fixes. Any n words recover any n missing predecessors.
const ANCHOR_LENGTH: usize = 7;
const NEVER: i64 = -1_000_000;
/// The delay before each repeat of a frame that the jam sensor suspects. Any received frame ends the delay.
const RETRY_DELAYS_MS: [i64; 9] = [0, 0, 10, 30, 100, 150, 150, 150, 150];
/// A node that hears this many servers never volunteers as a gateway.
const SERVER_LIMIT: usize = 16;

type NodeContext<'a> = Context<'a, Message>;

#[derive(Clone)]
pub struct Message {
    body: Rc<Body>,
    sequence: i64,
    retry_count: usize,
}

enum Body {
    /// `servers[0]` is the primary. Each server has a tag. `is_dependent`: the first standby is no relay.
    Uplink {
        servers: Vec<Unit>,
        is_delta: bool,
        fix_count: i64,
        is_dependent: bool,
    },
    Poll {
        slot: Slot,
        received: UnitSet,
    },
    Status {
        role: Role,
        ids: Vec<(Slot, u64)>,
    },
    /// `coded_length` bytes of linear equations over all of the frame's bundles, then each bundle's anchors.
    Data {
        encodings: Vec<Rc<Encoding>>,
        coded_length: usize,
        anchor_count: usize,
        label: &'static str,
    },
    Request {
        server: Unit,
        needs: Vec<Need>,
    },
}

#[derive(Clone, Default)]
struct Role {
    is_relay: bool,
    is_essential: bool,
    cadence: i64,
    follower_count: usize,
    client_count: usize,
    neighbors: Option<Rc<Neighbors>>,
}

struct Encoding {
    delta_members: UnitSet,
    fix_count: i64,
}

struct Neighbors {
    servers: UnitSet,
    relays: UnitSet,
}

struct Need {
    key: (Slot, u64),
    received_length: usize,
    anchor_count: usize,
}

#[derive(Default)]
struct Peer {
    role: Role,
    heard_ms: i64,
    status_ms: i64,
    sequence: i64,
    /// Rises for each bundle that this node verifies, and falls for each foreign bundle that the peer sends.
    audit_deficit: i64,
    shunned_until_ms: i64,
}

#[derive(Default)]
struct Record {
    /// Unreadable, but for its length, until `is_decoded`.
    content: Option<(Rc<Bundle>, Rc<Encoding>)>,
    length: usize,
    received_length: usize,
    /// The undecoded bundles that occur in the equations counted in `received_length`.
    dependencies: Vec<(Slot, u64)>,
    anchor_count: usize,
    is_decoded: bool,
    is_complete: bool,
    is_verified: bool,
    is_pushed: bool,
    holders: Vec<Unit>,
    due_ms: i64,
    request_count: usize,
    /// Sender side: what is yet to be sent, and when the last answer was queued.
    pending_anchor_count: usize,
    answered_ms: i64,
}

struct Batch {
    keys: Vec<(Slot, u64)>,
    remaining_length: usize,
}

struct Update {
    bundle: Rc<Bundle>,
    fix_count: i64,
    is_delta: bool,
    send_ms: i64,
    sent_ms: i64,
    send_count: usize,
}

struct Collected {
    bundle: Rc<Bundle>,
    fix_count: i64,
    is_follower: bool,
    received_ms: i64,
}

#[derive(Clone)]
struct UnitState {
    head: Slot,
    head_id: u64,
    known_slots: u64,
    overheard_ms: i64,
    request_ms: i64,
    quota_ms: i64,
    is_dependent: bool,
    primary: Unit,
    client_ms: i64,
    follower_slot: Slot,
}

pub struct Standby {
    config: NodeConfig,
    min_cadence: i64,
    cadence: i64,
    signed_slot: Slot,
    request_rate: f64,
    start_ms: i64,
    tick_ms: i64,
    /// Runs only while frames arrive, so that an outage expires no soft state.
    clock_ms: i64,
    received_ms: i64,
    units: Vec<UnitState>,
    peers: BTreeMap<Unit, Peer>,
    records: BTreeMap<(Slot, u64), Record>,
    /// The loss that the jam sensor does not repair.
    residual_loss: f64,
    servers: Vec<Unit>,
    update: Option<Update>,
    uplink_tokens: f64,
    request_tokens: f64,
    backup_quota_ms: i64,
    stream_tokens: f64,
    stream_rate: f64,
    collected: Vec<Collected>,
    role: Role,
    is_server: bool,
    gap_counts: [i64; 2],
    border_count: i64,
    push_queue: Vec<(Slot, u64)>,
    parity: Batch,
    retries: Vec<(i64, Frame<Message>)>,
    sequence: i64,
    next_poll_ms: i64,
    next_data_ms: i64,
    next_status_ms: i64,
    next_announce_ms: i64,
    next_request_ms: i64,
    next_election_ms: i64,
}

impl Standby {
    fn get_period_ms(&self) -> i64 {
        self.cadence * SLOT_MS
    }

    /// A delta chain over `slot - fix_count ..= slot` (FORM=2) decodes from any one fix in that range.
    /// Low-order bits (FORM=1) decode from any fix of the last 8 s. FORM=0 is self-contained.
    fn has_predecessor(&self, unit: Unit, slot: Slot, fix_count: i64) -> bool {
        let state = &self.units[unit];
        if parameter!("FORM", 2) == 1 {
            return state.head >= slot - 16;
        }
        (slot - fix_count..=slot).any(|known| {
            (0..64).contains(&(state.head - known))
                && state.known_slots >> (state.head - known) & 1 == 1
        })
    }

    fn count_missing_predecessors(&self, record: &Record) -> usize {
        let Some((bundle, encoding)) = record.content.as_ref().filter(|_| record.is_decoded) else {
            return 0;
        };
        encoding
            .delta_members
            .intersection(&bundle.members)
            .iter()
            .filter(|&unit| !self.has_predecessor(unit, bundle.slot, encoding.fix_count))
            .count()
    }

    /// Low-order bits replace 7 bytes by 3.5 and a member set entry. A delta costs 1.15 bytes a fix. Both pay for the checkpoint hash.
    fn get_encoded_length(
        &self,
        bundle: &Bundle,
        Encoding {
            delta_members,
            fix_count,
        }: &Encoding,
    ) -> usize {
        let delta_count = delta_members.intersection(&bundle.members).len();
        let explicit = Bundle {
            members: bundle.members.difference(delta_members),
            ..*bundle
        };
        let member_length = if parameter!("FORM", 2) == 1 {
            2.5 + 1.25 * *fix_count as f64
        } else {
            1.4 * *fix_count as f64
        };
        let delta_length = (delta_count as f64 * member_length).ceil() as usize
            + estimate_set_length(delta_count, self.config.unit_count);
        (explicit.get_length(*fix_count) + delta_length).next_multiple_of(SYMBOL_LENGTH)
    }

    fn get_live_peers(&self, timeout_ms: i64) -> impl Iterator<Item = (Unit, &Peer)> {
        let is_live = move |peer: &Peer| {
            self.clock_ms - peer.heard_ms < timeout_ms
                && self.clock_ms - peer.status_ms < 3000
                && peer.shunned_until_ms <= self.clock_ms
        };
        self.peers
            .iter()
            .filter(move |(_, peer)| is_live(peer))
            .map(|(&unit, peer)| (unit, peer))
    }

    fn is_overheard(&self, unit: Unit) -> bool {
        self.clock_ms - self.units[unit].overheard_ms < self.get_period_ms() + SLOT_MS
    }

    fn send_frame(
        &mut self,
        context: &mut NodeContext,
        length: usize,
        body: Body,
        bundles: Vec<Rc<Bundle>>,
    ) {
        if !matches!(body, Body::Uplink { .. } | Body::Request { .. }) {
            self.sequence += 1;
        }
        if matches!(body, Body::Data { .. }) {
            self.stream_tokens -= (length + self.config.frame_overhead) as f64;
        }
        context.transmit(
            length,
            Message {
                body: Rc::new(body),
                sequence: self.sequence,
                retry_count: 0,
            },
            bundles,
        );
    }

    /// Ranks neighbours by one common order. The first is the primary and the others are standbys.
    fn select_servers(&self) -> Vec<Unit> {
        let live: BTreeMap<Unit, &Peer> = self
            .get_live_peers(2000)
            .filter(|(_, peer)| {
                !peer.role.is_relay || self.clock_ms - peer.heard_ms < parameter!("SILENCE_MS", 850)
            })
            .collect();
        let get_rank = |unit: Unit| {
            let is_self = unit == self.config.unit;
            let role = if is_self {
                self.is_server.then_some(&self.role)
            } else {
                live.get(&unit).map(|peer| &peer.role)
            };
            let is_silent = self
                .peers
                .get(&unit)
                .is_some_and(|peer| peer.heard_ms + SLOT_MS > self.units[unit].overheard_ms);
            if role.is_none() && !is_self && (is_silent || !self.is_overheard(unit)) {
                return None;
            }
            let is_trusted = self
                .peers
                .get(&unit)
                .is_none_or(|peer| peer.shunned_until_ms <= self.clock_ms);
            let load = role.map(|role| {
                (
                    role.is_relay,
                    role.is_essential,
                    role.follower_count,
                    role.client_count,
                )
            });
            Some((
                is_trusted,
                self.config.drones.contains(unit),
                load,
                hash_pair(1, unit as u64),
                unit,
            ))
        };
        let mut ranks: Vec<_> = (0..self.config.unit_count)
            .filter(|&unit| unit == self.config.unit || self.is_overheard(unit))
            .filter_map(get_rank)
            .collect();
        ranks.sort_unstable();
        ranks
            .iter()
            .rev()
            .take(parameter!("TAG_COUNT", 2) as usize)
            .map(|rank| rank.4)
            .collect()
    }

    fn send_uplink(&mut self, context: &mut NodeContext, is_new_slot: bool) {
        let (now_ms, unit, slot) = (context.now_ms, self.config.unit, context.now_ms / SLOT_MS);
        if is_new_slot {
            let servers = if now_ms - self.start_ms < self.min_cadence * SLOT_MS + 300 {
                Vec::new()
            } else {
                self.select_servers()
            };
            let is_failover = self
                .servers
                .first()
                .is_some_and(|primary| !servers.contains(primary))
                && self.units[unit].head < self.signed_slot;
            self.servers = servers;
            // The followers of one primary sign in as few slots as GROUP_SIZE allows, which minimises the bundle count.
            let primary = self.servers.first().copied().unwrap_or(unit);
            let role = self
                .peers
                .get(&primary)
                .map_or(&self.role, |peer| &peer.role);
            let phase = (hash_pair(4, primary as u64) % 12) as usize
                + unit
                    % role
                        .follower_count
                        .div_ceil(parameter!("GROUP_SIZE", 60) as usize)
                        .max(1);
            let cadence = role.cadence.max(self.min_cadence);
            let is_early =
                is_failover && self.uplink_tokens >= 0.0 || (slot + phase as i64) % cadence == 0;
            self.uplink_tokens = (self.uplink_tokens + 2.2 / cadence as f64).clamp(-4.0, 12.0);
            if slot - self.signed_slot >= cadence || is_early {
                let fix_count = (slot - std::mem::replace(&mut self.signed_slot, slot)).min(4);
                let bundle = context.sign_update();
                if let Some(index) = self.servers.iter().position(|&server| server == unit) {
                    self.collect_update(now_ms, &bundle, fix_count, index == 0);
                }
                let send_ms = now_ms + context.rng.i64(0..=parameter!("STAGGER_MS", 60));
                self.update = Some(Update {
                    bundle,
                    fix_count,
                    is_delta: self.units[unit].head >= slot - fix_count,
                    send_ms,
                    sent_ms: NEVER,
                    send_count: 0,
                });
            }
        }
        let Some(update) = self.update.as_mut().filter(|update| {
            now_ms >= update.send_ms && (update.send_count == 0 || self.uplink_tokens >= 1.0)
        }) else {
            return;
        };
        self.uplink_tokens -= 1.0;
        update.send_count += 1;
        update.sent_ms = now_ms;
        update.send_ms = if self.residual_loss > 0.1 && update.send_count < 3 {
            now_ms + parameter!("BLIND_MS", 250)
        } else {
            i64::MAX
        };
        let (bundle, is_delta, fix_count) = (
            update.bundle.clone(),
            update.is_delta && update.send_count < 3,
            update.fix_count,
        );
        let length = SIGNATURE_LENGTH
            + if is_delta { 6 } else { 11 }
            + 4 * self.servers.len()
            + (fix_count - 2).max(0) as usize;
        let is_dependent = !self
            .servers
            .get(1)
            .and_then(|standby| self.peers.get(standby))
            .is_some_and(|peer| peer.role.is_relay);
        self.send_frame(
            context,
            length,
            Body::Uplink {
                servers: self.servers.clone(),
                is_delta,
                fix_count,
                is_dependent,
            },
            vec![bundle],
        );
    }

    fn collect_update(
        &mut self,
        now_ms: i64,
        bundle: &Rc<Bundle>,
        fix_count: i64,
        is_follower: bool,
    ) {
        let state = &mut self.units[bundle.creator];
        state.client_ms = self.clock_ms;
        state.follower_slot = if is_follower { bundle.slot } else { NEVER };
        let is_duplicate = self
            .collected
            .iter()
            .any(|entry| entry.bundle.id == bundle.id);
        if !is_duplicate && state.head < bundle.slot {
            self.collected.push(Collected {
                bundle: bundle.clone(),
                fix_count,
                is_follower,
                received_ms: now_ms,
            });
        }
        if !self.is_server || is_follower && !self.role.is_relay {
            self.update_role(now_ms);
        }
    }

    fn update_role(&mut self, now_ms: i64) {
        let clients = || {
            self.units.iter().filter(|state| {
                self.clock_ms - state.client_ms < 2 * self.get_period_ms() + SLOT_MS
            })
        };
        let (client_count, follower_count) = (
            clients().count(),
            clients()
                .filter(|state| state.follower_slot != NEVER)
                .count(),
        );
        let is_relay = follower_count > 0 || self.gap_counts[0] >= 3;
        let is_server = is_relay || client_count > 0 || self.gap_counts[1] >= 3;
        let is_essential =
            clients().any(|state| state.follower_slot != NEVER && state.is_dependent);
        if is_server && !self.is_server {
            self.next_announce_ms = now_ms;
        }
        if (is_relay, is_server) != (self.role.is_relay, self.is_server) {
            self.next_status_ms = now_ms;
        }
        (self.role, self.is_server) = (
            Role {
                is_relay,
                is_essential,
                cadence: self.cadence,
                follower_count,
                client_count,
                neighbors: None,
            },
            is_server,
        );
    }

    /// Counts consecutive rounds in which the servers in range are not connected by relays, or not biconnected by servers.
    fn elect_gateway(&mut self, context: &mut NodeContext) {
        let unit = self.config.unit;
        let lists: Vec<_> = self
            .get_live_peers(2000)
            .filter_map(|(server, peer)| {
                Some((server, peer.role.is_relay, peer.role.neighbors.clone()?))
            })
            .collect();
        let is_capped = self
            .peers
            .values()
            .filter(|peer| self.clock_ms - peer.heard_ms < 2000)
            .count()
            >= SERVER_LIMIT + 4 * usize::from(self.is_server);
        let (mut servers, mut relays) = (UnitSet::default(), UnitSet::default());
        for (_, _, list) in &lists {
            (servers, relays) = (servers.union(&list.servers), relays.union(&list.relays));
        }
        for &(server, is_relay, _) in &lists {
            servers.insert(server);
            if is_relay {
                relays.insert(server)
            } else {
                relays.remove(server)
            }
        }
        let is_connected = |mut forwarders: UnitSet, excluded: Unit| {
            forwarders.remove(unit);
            forwarders.remove(excluded);
            let mut groups: Vec<UnitSet> = lists
                .iter()
                .filter(|entry| entry.0 != excluded)
                .map(|(server, _, list)| {
                    let mut group = list.servers.intersection(&forwarders);
                    group.insert(*server);
                    for (other, _, list) in &lists {
                        if forwarders.contains(*other) && list.servers.contains(*server) {
                            group.insert(*other);
                        }
                    }
                    group
                })
                .collect();
            let mut reached = groups.pop().unwrap_or_default();
            while let Some(index) = groups
                .iter()
                .position(|group| !group.intersection(&reached).is_empty())
            {
                reached = reached.union(&groups.swap_remove(index));
            }
            groups.is_empty()
        };
        let stale_slot = context.now_ms / SLOT_MS - 2 * self.cadence - 1;
        let has_stale_neighbor = (0..self.config.unit_count)
            .any(|other| self.is_overheard(other) && self.units[other].head < stale_slot);
        self.border_count = if has_stale_neighbor {
            self.border_count + 1
        } else {
            0
        };
        let is_border = self.border_count >= 6;
        let overheard_count = (0..self.config.unit_count)
            .filter(|&other| self.is_overheard(other))
            .count();
        let is_probe = is_border && context.rng.usize(0..=2 * overheard_count) == 0;
        let is_eligible = !is_capped
            && (self.config.drones.contains(unit)
                || !self
                    .servers
                    .iter()
                    .all(|&server| self.config.drones.contains(server))
                || is_border);
        let gaps = [
            is_eligible && !is_connected(relays, unit),
            is_eligible
                && servers
                    .iter()
                    .any(|excluded| !is_connected(servers, excluded)),
        ];
        for (count, is_gap) in self.gap_counts.iter_mut().zip(gaps) {
            *count = if is_gap {
                *count + 1 + i64::from(self.is_server)
            } else {
                0
            };
        }
        if is_probe && is_eligible {
            self.gap_counts[1] += 3;
        }
        // Without a drone in the picture, about one crew in six is a relay.
        let has_drones = self
            .config
            .drones
            .iter()
            .any(|drone| drone == unit || self.units[drone].head >= stale_slot);
        let relay_count = if has_drones {
            relays.len()
        } else {
            (self.config.unit_count - self.config.drones.len()) / 6
        };
        let get_cadence = |count: usize| {
            (self.min_cadence
                + i64::from(self.residual_loss > 0.15) * parameter!("LOSSY_CADENCE", 1)
                + i64::from(count * self.config.unit_count > 10_000)
                + i64::from(count * self.config.unit_count > 13_000))
            .min(4)
        };
        self.cadence = self
            .cadence
            .clamp(get_cadence(relay_count), get_cadence(relay_count + 1));
        let requester_count = self
            .units
            .iter()
            .filter(|state| self.clock_ms - state.request_ms < 2000)
            .count();
        self.request_rate = 0.03 * self.config.bytes_per_second
            / (requester_count * self.config.unit_count / overheard_count.max(1))
                .clamp(20, self.config.unit_count.max(20)) as f64;
        self.stream_rate = self.config.bytes_per_second
            * if self.config.is_ip_radio {
                parameter!("IP_STREAM_PERCENT", 55)
            } else {
                parameter!("STREAM_PERCENT", 60)
            } as f64
            / 100.0
            / relay_count.max(8) as f64;
    }

    fn create_bundles(&mut self, context: &mut NodeContext) {
        let (now_ms, current_slot) = (context.now_ms, context.now_ms / SLOT_MS);
        let is_lossy = self.residual_loss > 0.1;
        let is_incomplete = self.role.follower_count > 0
            && self
                .units
                .iter()
                .any(|state| state.follower_slot == current_slot - self.cadence);
        if is_lossy
            && is_incomplete
            && now_ms >= self.next_poll_ms
            && now_ms % SLOT_MS >= parameter!("POLL_START_MS", 80)
            && context.queue_depth.unwrap_or(0) < 2
        {
            self.next_poll_ms = now_ms
                + if self.config.is_ip_radio {
                    parameter!("IP_POLL_MS", 35)
                } else {
                    parameter!("POLL_MS", 20)
                };
            let received: UnitSet = (0..self.config.unit_count)
                .filter(|&unit| self.units[unit].follower_slot == current_slot)
                .collect();
            self.send_frame(
                context,
                HEADER_LENGTH + 1 + estimate_set_length(received.len(), self.config.unit_count),
                Body::Poll {
                    slot: current_slot,
                    received,
                },
                Vec::new(),
            );
        }
        let collect_ms = if is_lossy {
            parameter!("LOSSY_COLLECT_MS", 450)
        } else {
            parameter!("COLLECT_MS", 260)
        };
        let backup_ms =
            parameter!("BACKUP_MS", 700) + hash_pair(2, self.config.unit as u64) as i64 % 100;
        let is_due = |entry: &&Collected| match entry.is_follower {
            true => {
                now_ms >= entry.received_ms + collect_ms
                    || !is_incomplete
                        && entry.bundle.slot == current_slot
                        && now_ms % SLOT_MS >= parameter!("MIN_COLLECT_MS", 120)
            }
            false => {
                now_ms
                    >= (entry.bundle.slot * SLOT_MS + backup_ms)
                        .max(entry.received_ms + backup_ms - 200)
            }
        };
        let Some((slot, is_follower)) = self
            .collected
            .iter()
            .find(is_due)
            .map(|entry| (entry.bundle.slot, entry.is_follower))
        else {
            return;
        };
        let entries: Vec<_> = self
            .collected
            .extract_if(.., |entry| {
                entry.bundle.slot == slot && entry.is_follower == is_follower
            })
            .collect();
        let fix_count = entries.iter().map(|entry| entry.fix_count).max().unwrap();
        let (parts, covered): (Vec<_>, Vec<_>) = entries
            .into_iter()
            .map(|entry| entry.bundle)
            .partition(|part| self.units[part.creator].head < slot);
        for part in covered {
            // A bundle that no second server advertises may have been shown to this node alone.
            let key = (
                self.units[part.creator].head,
                self.units[part.creator].head_id,
            );
            if key.0 == slot
                && self
                    .records
                    .get(&key)
                    .is_some_and(|record| record.holders.len() < 2)
            {
                self.push_record(key);
            }
        }
        // Delay also leaves updates uncovered, so a backup for a primary that still transmits needs quota: one in 8 s, with a burst of 4.
        let has_failed = |peer: &Peer| {
            (500..4000).contains(&(self.clock_ms - peer.heard_ms))
                || peer.shunned_until_ms > self.clock_ms
        };
        if !is_follower
            && !parts.is_empty()
            && !parts.iter().any(|part| {
                self.peers
                    .get(&self.units[part.creator].primary)
                    .is_some_and(has_failed)
            })
        {
            if self.backup_quota_ms > now_ms + 24_000 {
                return;
            }
            self.backup_quota_ms = self.backup_quota_ms.max(now_ms) + 8000;
        }
        for chunk in parts.chunks(200) {
            let bundle = context.sum_bundles(chunk);
            // During a start or a partition, the nodes that are about to join have no predecessors.
            let is_settled = self
                .units
                .iter()
                .filter(|state| state.head >= slot - 16 && state.known_slots >> 6 != 0)
                .count()
                * 10
                >= self.config.unit_count * 9;
            let delta_members: UnitSet = bundle
                .members
                .iter()
                .filter(|&unit| {
                    parameter!("FORM", 2) > 0
                        && is_settled
                        && self.has_predecessor(unit, slot, fix_count)
                })
                .collect();
            let encoding = Encoding {
                delta_members,
                fix_count,
            };
            let (key, length) = (
                (slot, bundle.id),
                self.get_encoded_length(&bundle, &encoding),
            );
            self.records.insert(
                key,
                Record {
                    content: Some((bundle, Rc::new(encoding))),
                    length,
                    is_decoded: true,
                    ..Record::default()
                },
            );
            self.verify_records(context);
            self.push_record(key);
        }
    }

    fn push_record(&mut self, key: (Slot, u64)) {
        let Some(record) = self
            .records
            .get_mut(&key)
            .filter(|record| record.is_verified && !record.is_pushed)
        else {
            return;
        };
        record.is_pushed = true;
        self.push_queue.push(key);
    }

    /// Verifies, in slot order, each decoded bundle whose predecessors are known and that has a new member.
    fn verify_records(&mut self, context: &mut NodeContext) {
        let keys: Vec<_> = self
            .records
            .iter()
            .filter(|(_, record)| record.is_decoded && !record.is_complete)
            .map(|(&key, _)| key)
            .collect();
        for key in keys {
            let missing_count = self.count_missing_predecessors(&self.records[&key]);
            let record = self.records.get_mut(&key).unwrap();
            let (bundle, encoding) = record.content.clone().unwrap();
            let is_new = bundle
                .members
                .iter()
                .any(|unit| self.units[unit].head < bundle.slot);
            record.is_complete = !is_new || missing_count <= record.anchor_count;
            if !is_new || !record.is_complete {
                continue;
            }
            record.is_verified = true;
            context.show_bundle(&bundle);
            for unit in bundle.members.iter() {
                let state = &mut self.units[unit];
                if state.head >= bundle.slot {
                    continue;
                }
                state.known_slots = state
                    .known_slots
                    .unbounded_shl((bundle.slot - state.head) as u32)
                    | ((1 << encoding.fix_count) - 1);
                (state.head, state.head_id) = key;
            }
            if self.role.is_relay {
                record.pending_anchor_count = missing_count;
                self.push_record(key);
            }
        }
    }

    fn register_holder(&mut self, now_ms: i64, key: (Slot, u64), holder: Unit) -> &mut Record {
        let is_primary = self.servers.first() == Some(&holder);
        let grace_ms = if is_primary {
            parameter!("GRACE_MS", 80)
        } else if self.role.is_relay {
            parameter!("RELAY_GRACE_MS", 100)
        } else {
            parameter!("STANDBY_GRACE_MS", 400)
        };
        let record = self.records.entry(key).or_insert_with(|| Record {
            due_ms: i64::MAX,
            ..Record::default()
        });
        if record.request_count == 0 {
            record.due_ms = record.due_ms.min(now_ms + grace_ms);
        }
        if !record.holders.contains(&holder) {
            record
                .holders
                .insert(if is_primary { 0 } else { record.holders.len() }, holder);
        }
        record
    }

    /// Assigns each equation to one unknown bundle. A bundle decodes when it and all of its dependencies are fully assigned.
    fn handle_data(
        &mut self,
        context: &mut NodeContext,
        frame: &Frame<Message>,
        encodings: &[Rc<Encoding>],
        mut coded_length: usize,
        anchor_count: usize,
    ) {
        let mut unknown = Vec::new();
        for (bundle, encoding) in frame.bundles.iter().zip(encodings) {
            let key = (bundle.slot, bundle.id);
            let Record {
                is_complete: false,
                length,
                ..
            } = *self.register_holder(context.now_ms, key, frame.sender)
            else {
                continue;
            };
            let length = if length > 0 {
                length
            } else {
                self.get_encoded_length(bundle, encoding)
            };
            let record = self.records.get_mut(&key).unwrap();
            (record.content, record.length) = (Some((bundle.clone(), encoding.clone())), length);
            record.anchor_count += anchor_count;
            if !record.is_decoded {
                unknown.push(key);
            }
        }
        if unknown.is_empty() && anchor_count == 0 {
            return;
        }
        let is_self_sufficient = unknown
            .iter()
            .map(|key| self.records[key].length)
            .sum::<usize>()
            <= coded_length;
        let mut is_determined = true;
        for key in &unknown {
            let record = self.records.get_mut(key).unwrap();
            if is_self_sufficient {
                (record.received_length, record.dependencies) = (0, Vec::new());
            }
            let assigned_length = coded_length.min(record.length - record.received_length);
            record.received_length += assigned_length;
            coded_length -= assigned_length;
            is_determined &= record.received_length == record.length;
            if assigned_length == 0 {
                continue;
            }
            record.dependencies.retain(|other| !unknown.contains(other));
            record.dependencies.extend(&unknown);
        }
        if !is_determined {
            return;
        }
        let is_assigned = |record: &Record| {
            !record.is_decoded && record.length > 0 && record.received_length == record.length
        };
        let mut solvable: Vec<_> = self
            .records
            .iter()
            .filter(|(_, record)| is_assigned(record))
            .map(|(&key, _)| key)
            .collect();
        let is_unsolved = |key: &(Slot, u64), solvable: &[(Slot, u64)]| {
            !solvable.contains(key)
                && !self
                    .records
                    .get(key)
                    .is_some_and(|record| record.is_decoded)
        };
        while let Some(index) = solvable.iter().position(|key| {
            self.records[key]
                .dependencies
                .iter()
                .any(|other| is_unsolved(other, &solvable))
        }) {
            solvable.swap_remove(index);
        }
        if solvable.is_empty() && anchor_count == 0 {
            return;
        }
        for key in solvable {
            self.records.get_mut(&key).unwrap().is_decoded = true;
        }
        self.verify_records(context);
    }

    fn send_request(&mut self, context: &mut NodeContext) {
        let now_ms = context.now_ms;
        if now_ms < self.next_request_ms {
            return;
        }
        let (server, needs): (Unit, Vec<Need>) = if context.is_leech {
            self.next_request_ms = now_ms + 20;
            let Some(server) = context.rng.choice(
                self.get_live_peers(2000)
                    .map(|(server, _)| server)
                    .collect::<Vec<_>>(),
            ) else {
                return;
            };
            (
                server,
                self.records
                    .keys()
                    .rev()
                    .take(16)
                    .map(|&key| Need {
                        key,
                        received_length: 0,
                        anchor_count: 255,
                    })
                    .collect(),
            )
        } else {
            self.next_request_ms = now_ms
                + if self.role.is_relay {
                    40
                } else {
                    context.rng.i64(50..parameter!("REQUEST_MS", 250))
                };
            let is_due = |key: &(Slot, u64), record: &Record| {
                !record.is_complete
                    && now_ms >= record.due_ms
                    && key.0 >= now_ms / SLOT_MS - self.cadence - 1
            };
            let Some((_, newest)) = self
                .records
                .iter()
                .rev()
                .find(|(key, record)| self.request_tokens >= 1.0 && is_due(key, record))
            else {
                return;
            };
            let server = newest.holders[newest.request_count / 2 % newest.holders.len()];
            let due = self
                .records
                .iter()
                .rev()
                .filter(|(key, record)| is_due(key, record) && record.holders.contains(&server))
                .take(16);
            let count_anchors = |record: &Record| {
                self.count_missing_predecessors(record)
                    .saturating_sub(record.anchor_count)
            };
            (
                server,
                due.map(|(&key, record)| Need {
                    key,
                    received_length: record.received_length,
                    anchor_count: count_anchors(record),
                })
                .collect(),
            )
        };
        for need in &needs {
            let record = self.records.get_mut(&need.key).unwrap();
            record.request_count += 1;
            record.due_ms = now_ms + 40 + 20 * record.request_count as i64;
        }
        self.request_tokens -=
            (10 + (ID_LENGTH + 2) * needs.len() + self.config.frame_overhead) as f64;
        self.send_frame(
            context,
            10 + (ID_LENGTH + 2) * needs.len(),
            Body::Request { server, needs },
            Vec::new(),
        );
    }

    /// Requests raise one shared parity backlog to their own deficit, so equal requests cost as much as one.
    fn handle_request(&mut self, now_ms: i64, needs: &[Need]) -> usize {
        let (mut deficit_length, mut anchor_length) = (0, 0);
        for need in needs {
            let Some(record) = self.records.get_mut(&need.key).filter(|record| {
                record.is_verified && now_ms - record.answered_ms >= parameter!("HOLD_MS", 50)
            }) else {
                continue;
            };
            record.answered_ms = now_ms;
            record.pending_anchor_count = record.pending_anchor_count.max(
                need.anchor_count
                    .min(record.content.as_ref().unwrap().1.delta_members.len()),
            );
            anchor_length += record.pending_anchor_count * ANCHOR_LENGTH;
            if need.received_length >= record.length || self.push_queue.contains(&need.key) {
                continue;
            }
            deficit_length += record.length - need.received_length;
            if !self.parity.keys.contains(&need.key) {
                self.parity.keys.push(need.key);
            }
        }
        self.parity.remaining_length = self
            .parity
            .remaining_length
            .max((deficit_length as f64 / (1.0 - self.residual_loss.min(0.5))) as usize);
        deficit_length + anchor_length
    }

    fn send_data(
        &mut self,
        context: &mut NodeContext,
        keys: &[(Slot, u64)],
        coded_length: usize,
        anchor_count: usize,
        label: &'static str,
    ) {
        let (bundles, encodings) = keys
            .iter()
            .map(|key| self.records[key].content.clone().unwrap())
            .unzip();
        let length = HEADER_LENGTH
            + (ID_LENGTH + 1) * keys.len()
            + coded_length
            + ANCHOR_LENGTH * anchor_count;
        self.send_frame(
            context,
            length,
            Body::Data {
                encodings,
                coded_length,
                anchor_count,
                label,
            },
            bundles,
        );
    }

    fn send_anchors(&mut self, context: &mut NodeContext, key: (Slot, u64)) {
        let record = self.records.get_mut(&key).unwrap();
        let anchor_count = record.pending_anchor_count.min(160);
        record.pending_anchor_count -= anchor_count;
        if anchor_count > 0 {
            self.send_data(context, &[key], 0, anchor_count, "anchor");
        }
    }

    /// Sends requested anchors, then new bundles, then parity, all within one token bucket.
    fn send_stream(&mut self, context: &mut NodeContext) {
        if context.now_ms < self.next_data_ms
            || self.stream_tokens < 0.0
            || context.queue_depth.unwrap_or(0) >= 2
        {
            return;
        }
        let is_lossy = self.residual_loss > 0.1;
        let frame_length = if self.config.is_ip_radio {
            parameter!("IP_FRAME_LENGTH", 560)
        } else {
            parameter!("FRAME_LENGTH", 280)
        } as usize;
        if let Some((&key, _)) = self
            .records
            .iter()
            .find(|(key, record)| record.pending_anchor_count > 0 && !self.push_queue.contains(key))
        {
            self.send_anchors(context, key);
        } else if !self.push_queue.is_empty() {
            let (mut keys, mut length) = (Vec::new(), 0);
            while length < frame_length && !self.push_queue.is_empty() {
                keys.push(self.push_queue.remove(0));
                length += self.records[&keys[keys.len() - 1]].length;
            }
            for offset in (0..length).step_by(1000) {
                self.send_data(context, &keys, (length - offset).min(1000), 0, "push");
            }
            for &key in &keys {
                self.send_anchors(context, key);
            }
            if is_lossy {
                self.parity.keys.retain(|key| !keys.contains(key));
                self.parity.keys.extend(keys);
                self.parity.remaining_length += (length as f64
                    * self.residual_loss.min(0.5)
                    * if self.config.is_ip_radio {
                        170
                    } else {
                        parameter!("PARITY_PERCENT", 300)
                    } as f64
                    / 100.0) as usize;
            }
        } else if !self.parity.keys.is_empty() {
            let length = self
                .parity
                .remaining_length
                .clamp(64, frame_length)
                .next_multiple_of(SYMBOL_LENGTH);
            self.parity
                .keys
                .drain(..self.parity.keys.len().saturating_sub(32));
            self.send_data(context, &self.parity.keys.clone(), length, 0, "parity");
            self.parity.remaining_length = self.parity.remaining_length.saturating_sub(length);
            if self.parity.remaining_length == 0 {
                self.parity.keys.clear();
            }
        } else {
            return;
        }
        self.next_data_ms = context.now_ms
            + if self.config.is_ip_radio {
                parameter!("IP_PACE_MS", 20)
            } else {
                parameter!("PACE_MS", 5)
            };
    }

    fn send_status(&mut self, context: &mut NodeContext) {
        let now_ms = context.now_ms;
        if now_ms < self.next_status_ms {
            return;
        }
        let interval_ms = if self.residual_loss > 0.1 {
            parameter!("LOSSY_STATUS_MS", 300)
        } else {
            parameter!("STATUS_MS", 175) * self.cadence
        };
        self.next_status_ms = now_ms + interval_ms + context.rng.i64(-50..=50);
        let mut ids: Vec<_> = self
            .units
            .iter()
            .map(|state| (state.head, state.head_id))
            .filter(|key| key.0 >= now_ms / SLOT_MS - self.cadence - 1)
            .collect();
        ids.sort_unstable();
        ids.dedup();
        ids.drain(..ids.len().saturating_sub(48));
        let (mut role, mut length) = (self.role.clone(), HEADER_LENGTH + 4 + ID_LENGTH * ids.len());
        if now_ms >= self.next_announce_ms {
            self.next_announce_ms = (self.next_announce_ms + 1000).max(now_ms + 500);
            let servers: UnitSet = self
                .get_live_peers(2000)
                .map(|(server, _)| server)
                .collect();
            length += 90
                + estimate_set_length(servers.len(), self.config.unit_count)
                + servers.len().div_ceil(8);
            role.neighbors = Some(Rc::new(Neighbors {
                servers,
                relays: servers
                    .iter()
                    .filter(|server| self.peers[server].role.is_relay)
                    .collect(),
            }));
        }
        self.send_frame(context, length, Body::Status { role, ids }, Vec::new());
    }

    /// Shuns a relay that sends under a third of the bundles that this node verifies.
    fn audit_relays(&mut self, slot: Slot) {
        let verified_count = self
            .records
            .iter()
            .filter(|(key, record)| key.0 == slot - 2 && record.is_verified)
            .count() as i64;
        // A mostly stale picture indicates a start or an overload, which is no evidence against one relay.
        if self
            .units
            .iter()
            .filter(|state| state.head >= slot - 2 * self.cadence)
            .count()
            < self.config.unit_count * 2 / 5
        {
            return;
        }
        for peer in self
            .peers
            .values_mut()
            .filter(|peer| peer.role.is_relay && self.clock_ms - peer.heard_ms < 1000)
        {
            peer.audit_deficit = peer.audit_deficit.max(0) + (verified_count - 1).clamp(0, 10);
            if peer.audit_deficit > parameter!("AUDIT_LIMIT", 30) {
                (peer.audit_deficit, peer.shunned_until_ms) = (0, self.clock_ms + 120_000);
            }
        }
    }
}

impl Design for Standby {
    type Message = Message;

    fn new(config: NodeConfig, now_ms: i64) -> Self {
        let get_uplink_share = |cadence: i64| {
            (config.unit_count * 2 * (62 + config.frame_overhead)) as f64
                / cadence as f64
                / config.bytes_per_second
        };
        let cadence = (parameter!("MIN_CADENCE", 2)..4)
            .find(|&cadence| get_uplink_share(cadence) <= 0.21)
            .unwrap_or(4);
        let state = UnitState {
            head: NEVER,
            head_id: 0,
            known_slots: 0,
            overheard_ms: NEVER,
            request_ms: NEVER,
            quota_ms: 0,
            is_dependent: false,
            primary: config.unit,
            client_ms: NEVER,
            follower_slot: NEVER,
        };
        Self {
            min_cadence: cadence,
            cadence,
            signed_slot: now_ms / SLOT_MS - 1 - config.unit as i64 % cadence,
            request_rate: 0.0,
            start_ms: now_ms,
            tick_ms: now_ms - SLOT_MS,
            clock_ms: 10_000,
            received_ms: now_ms,
            units: vec![state; config.unit_count],
            peers: BTreeMap::new(),
            records: BTreeMap::new(),
            residual_loss: if config.is_ip_radio { 0.4 } else { 0.0 },
            servers: Vec::new(),
            update: None,
            uplink_tokens: 0.0,
            request_tokens: 200.0,
            backup_quota_ms: now_ms + 24_000,
            stream_tokens: 0.0,
            stream_rate: 0.0,
            collected: Vec::new(),
            role: Role::default(),
            is_server: false,
            gap_counts: [0; 2],
            border_count: 0,
            push_queue: Vec::new(),
            parity: Batch {
                keys: Vec::new(),
                remaining_length: 0,
            },
            retries: Vec::new(),
            sequence: 0,
            next_poll_ms: 0,
            next_data_ms: 0,
            next_status_ms: 0,
            next_announce_ms: 0,
            next_request_ms: 0,
            next_election_ms: now_ms + (hash_pair(3, config.unit as u64) % 1000) as i64,
            config,
        }
    }

    fn get_label(message: &Message) -> &'static str {
        match *message.body {
            Body::Uplink { .. } => "uplink",
            Body::Poll { .. } => "poll",
            Body::Status { .. } => "status",
            Body::Data { label, .. } => label,
            Body::Request { .. } => "request",
        }
    }

    fn handle_frame(&mut self, context: &mut NodeContext, frame: &Frame<Message>) {
        let (now_ms, unit) = (context.now_ms, self.config.unit);
        self.received_ms = now_ms;
        self.units[frame.sender].overheard_ms = self.clock_ms;
        if !matches!(
            *frame.message.body,
            Body::Uplink { .. } | Body::Request { .. }
        ) {
            let peer = self.peers.entry(frame.sender).or_default();
            // A repeat keeps its sequence number, so it cancels the gap that its loss left.
            let step = frame.message.sequence - peer.sequence;
            if step.abs() < 16 && self.clock_ms - peer.heard_ms < 1000 {
                let expected_count = step.max(0) as f64;
                self.residual_loss += (expected_count * (1.0 - self.residual_loss) - 1.0) / 200.0;
                self.residual_loss = self.residual_loss.max(0.0);
            }
            if !(-16..0).contains(&step) {
                peer.sequence = frame.message.sequence;
            }
            peer.heard_ms = self.clock_ms;
            peer.audit_deficit -= 3 * frame
                .bundles
                .iter()
                .filter(|bundle| bundle.creator != frame.sender)
                .count() as i64;
        }
        match &*frame.message.body {
            Body::Uplink {
                servers,
                is_delta,
                fix_count,
                is_dependent,
            } => {
                let Some(index) = servers.iter().position(|&server| server == unit) else {
                    return;
                };
                if !is_delta || self.units[frame.sender].head >= frame.bundles[0].slot - fix_count {
                    self.collect_update(now_ms, &frame.bundles[0], *fix_count, index == 0);
                }
                (
                    self.units[frame.sender].is_dependent,
                    self.units[frame.sender].primary,
                ) = (*is_dependent, servers[0]);
            }
            Body::Poll { slot, received } => {
                let Some(update) = self.update.as_mut().filter(|update| {
                    update.bundle.slot == *slot && self.servers.first() == Some(&frame.sender)
                }) else {
                    return;
                };
                if received.contains(unit) {
                    update.send_ms = i64::MAX;
                } else if context.queue_depth.map_or(
                    now_ms - update.sent_ms >= parameter!("IP_RESEND_MS", 60),
                    |depth| depth == 0 && now_ms - update.sent_ms >= 30,
                ) {
                    update.send_ms = now_ms;
                }
            }
            Body::Status { role, ids } => {
                let peer = self.peers.get_mut(&frame.sender).unwrap();
                peer.role = Role {
                    neighbors: role.neighbors.clone().or(peer.role.neighbors.take()),
                    ..*role
                };
                peer.status_ms = self.clock_ms;
                if peer.shunned_until_ms <= self.clock_ms {
                    for &key in ids {
                        self.register_holder(now_ms, key, frame.sender);
                    }
                }
            }
            Body::Data {
                encodings,
                coded_length,
                anchor_count,
                ..
            } => self.handle_data(context, frame, encodings, *coded_length, *anchor_count),
            Body::Request { server, needs } => {
                self.units[frame.sender].request_ms = self.clock_ms;
                if *server != unit || !self.is_server {
                    return;
                }
                // A leaky bucket for each requester: 2 bytes a millisecond, with a burst of 20 kB.
                let quota_ms = self.units[frame.sender].quota_ms.max(now_ms);
                if quota_ms < now_ms + 10_000 {
                    self.units[frame.sender].quota_ms =
                        quota_ms + self.handle_request(now_ms, needs) as i64 / 2;
                }
            }
        }
    }

    fn handle_sent(&mut self, context: &mut NodeContext, frame: &Frame<Message>, is_suspect: bool) {
        let Some(delay_ms) = RETRY_DELAYS_MS.get(frame.message.retry_count) else {
            return;
        };
        if !is_suspect
            || matches!(
                *frame.message.body,
                Body::Poll { .. } | Body::Request { .. }
            )
        {
            return;
        }
        if matches!(*frame.message.body, Body::Uplink { .. }) {
            self.uplink_tokens -= 1.0;
        }
        let message = Message {
            retry_count: frame.message.retry_count + 1,
            ..frame.message.clone()
        };
        self.retries.push((
            context.now_ms + delay_ms,
            Frame {
                message,
                bundles: frame.bundles.clone(),
                ..*frame
            },
        ));
    }

    fn handle_tick(&mut self, context: &mut NodeContext) {
        let (now_ms, slot) = (context.now_ms, context.now_ms / SLOT_MS);
        let is_new_slot = slot != self.tick_ms.div_euclid(SLOT_MS);
        let elapsed_s = (now_ms - std::mem::replace(&mut self.tick_ms, now_ms)) as f64 / 1000.0;
        if now_ms - self.received_ms < 300 {
            self.clock_ms += TICK_MS;
        }
        self.stream_tokens =
            (self.stream_tokens + self.stream_rate * elapsed_s).min(self.stream_rate);
        self.request_tokens = (self.request_tokens
            + if self.role.is_relay {
                600.0
            } else {
                0.04 * self.config.bytes_per_second / self.config.unit_count as f64
            } * elapsed_s)
            .min(700.0);
        for (_, frame) in self
            .retries
            .extract_if(.., |entry| entry.0 <= now_ms || self.received_ms == now_ms)
        {
            if matches!(*frame.message.body, Body::Data { .. }) {
                self.stream_tokens -= (frame.length + self.config.frame_overhead) as f64;
            }
            context.transmit(frame.length, frame.message, frame.bundles);
        }
        if is_new_slot {
            let oldest_slot = slot - self.cadence - 3;
            self.records.retain(|key, _| key.0 >= oldest_slot);
            self.push_queue.retain(|key| key.0 > oldest_slot);
            self.parity.keys.retain(|key| key.0 > oldest_slot);
            self.audit_relays(slot);
            self.update_role(now_ms);
        }
        if now_ms >= self.next_election_ms {
            self.next_election_ms = now_ms + context.rng.i64(750..1250);
            self.elect_gateway(context);
            self.update_role(now_ms);
        }
        if self
            .update
            .as_ref()
            .is_some_and(|update| self.units[self.config.unit].head >= update.bundle.slot)
        {
            self.update = None;
        }
        self.send_uplink(context, is_new_slot);
        self.send_request(context);
        if self.is_server {
            self.send_status(context);
            self.create_bundles(context);
            self.send_stream(context);
        }
    }
}
