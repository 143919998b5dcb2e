//! Takes bundles from their wire form to a verdict: resolves, deduplicates and batches them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Bundle, Certificate, HashedUpdate, Seal, Verdict, VerifiedBundle, VerifyJob};
use firemesh_types::{KeyId, Monotonic, Slot, UnitId};
use fixedbitset::FixedBitSet;
use rand::Rng;

use super::bundle_encoder::MAX_BASE_DISTANCE;
use super::context::{Context, ms};
use super::hints::Hints;
use super::survey::get_head_slot;
use super::unshared::Unshared;
use super::wire::bundle::{ResolveError, Resolver, WireBundle};
use super::wire::item::{LOCAL_HOP_COUNT, MAX_HOP_COUNT};
use super::wire::pull::{MAX_LIST_LENGTH, MAX_MEMBER_COUNT, Pull};
use crate::chains::{Held, is_near_rotation};
use crate::replica::Replica;
use firemesh_proto::Output;

const SEEN_LIFETIME: Duration = ms(2000);
const BLOCKED_LIFETIME: Duration = ms(3000);
/// Time for a relay to explain a failed bundle with its self-contained form.
const EXPLANATION_TIMEOUT: Duration = ms(800);
/// By then the members of a blocked bundle are overdue, and digests show them.
const MAX_BEHIND_AGE: Duration = ms(900);
const SWEEP_INTERVAL: Duration = ms(250);
const MAX_PENDING_AGE_MS: i64 = 2000;
const MAX_BLOCKED_COUNT: usize = 256;
const MAX_QUEUED_COUNT: usize = 512;
/// A starved verifier lets large bundles pile up, and as much again can be in its job.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const MAX_SEEN_COUNT: usize = 8192;
/// More unexplained failures than this from one relay are not the work of forked members.
const MAX_OPEN_FAILURE_COUNT: usize = 6;

/// Each unit with the number of its updates.
type Members = Arc<[(UnitId, u8)]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Relay(Supply),
    /// One origin's uplink, which this node collected as a relay.
    Uplink {
        is_self_contained: bool,
        is_local: bool,
    },
    /// A neighbour's own updates, which it sent without a relay.
    Direct,
    /// The last updates of silent units, from before a restart.
    StoredHead,
    /// An update of this unit and slot from the history, which a neighbour's tip contradicts.
    StoredWitness(UnitId, Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Supply {
    pub relay: UnitId,
    pub hop_count: u8,
    pub was_signed: bool,
    pub received_at: Monotonic,
}

/// What the intake has found out, for the node to act on.
pub enum Finding {
    Verified(VerifiedBundle, Source),
    InvalidUplink {
        origin: UnitId,
        is_self_contained: bool,
    },
    InvalidDirectUpdate,
    /// No honest relay sends what this one did.
    Corrupt(Supply),
    /// Several of this relay's bundles have failed. Whoever is to blame, another relay is better.
    Failing(UnitId),
    /// No other relay supplied a bundle that this one did.
    Exclusive(UnitId),
}

#[derive(Default)]
pub struct Intake {
    pub findings: Vec<Finding>,
    pub unshared: Unshared,
    pub hints: Hints,
    has_new_hints: bool,
    queued: Vec<(Bundle, Entry)>,
    queued_bytes: usize,
    flush_at: Option<Monotonic>,
    in_flight: BTreeMap<u64, Vec<Entry>>,
    next_job_id: u64,
    is_last_job_urgent: bool,
    /// By bundle id, which covers the whole content, so that a forgery cannot shut out the original.
    seen: HashMap<[u8; 16], Seen>,
    /// Spares the parsing of an encoding that another relay has already supplied.
    encodings: HashMap<Vec<u8>, [u8; 16]>,
    blocked: Vec<Blocked>,
    next_full_retry_at: Monotonic,
    next_sweep_at: Monotonic,
}

struct Entry {
    source: Source,
    /// The members, if the bundle is recent.
    units: Vec<UnitId>,
    /// Kept for an implicit bundle, because its failure may be due to this node's own history.
    wire: Option<WireBundle>,
    /// The newest update of a relay's bundle that has one member.
    sole_head: Option<HashedUpdate>,
}

struct Seen {
    at: Monotonic,
    slot: Slot,
    members: Members,
    /// `None` once a second relay has supplied it, or if it is not worth a credit.
    sole_supply: Option<Supply>,
}

/// A bundle that waits for a predecessor, a certificate or its self-contained form.
struct Blocked {
    wire: WireBundle,
    supply: Supply,
    since: Monotonic,
    has_failed: bool,
    /// One missing predecessor, which is cheaper to look for than all.
    awaited: Option<(UnitId, Slot)>,
    /// The members whose explicit form it needs.
    stuck_units: Vec<UnitId>,
    /// The other members whose predecessors it needs.
    behind_units: Vec<UnitId>,
    missing_keys: Vec<KeyId>,
}

impl Resolver for Replica {
    fn get_base(&self, unit: UnitId, slot: Slot) -> Option<(&Arc<Certificate>, &HashedUpdate)> {
        let mut held = self.chains.get(unit, slot)?;
        if self.directory.get_proof(held.get_key()).is_some() {
            // The relay lacks the proof, and may hold the other branch.
            return None;
        }
        let current = (self.directory.get_current(unit))
            .filter(|current| current.key.epoch > 0 && !is_near_rotation(current, slot));
        if let Some(current) = current {
            // An update under the replaced key is a thief's, which the relay may never have held.
            return (held.get_key() == current.key).then(|| (current, held.get_update()));
        }
        if held.get_key().epoch > 0 {
            // A relay that holds updates of both keys sends the explicit form, so this one has the older.
            held = (self.chains.iter_recent(unit)).find(|held| held.slot == slot)?;
        }
        Some((&held.get_run().certificate, held.get_update()))
    }

    fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>> {
        self.directory.get_certificate(key)
    }
}

impl Intake {
    /// Returns the bundle's slot and members if these very bytes were taken recently.
    pub fn note_encoding(&mut self, encoding: &[u8], supply: Supply) -> Option<(Slot, Members)> {
        let id = *self.encodings.get(encoding)?;
        self.note_duplicate(id, supply);
        self.seen
            .get(&id)
            .map(|seen| (seen.slot, seen.members.clone()))
    }

    /// `delay` is how long the bundle may wait for others to share its signature check.
    /// Returns whether the bundle resolved.
    pub fn add_wire_bundle(
        &mut self,
        context: &Context,
        wire: WireBundle,
        encoding: &[u8],
        supply: Supply,
        delay: Duration,
    ) -> bool {
        let id = (wire.slot <= context.time.slot + 1)
            .then(|| self.resolve(context, wire, supply, context.time.now, delay))
            .flatten();
        if let Some(id) = id.filter(|_| self.encodings.len() < MAX_SEEN_COUNT) {
            self.encodings.insert(encoding.to_vec(), id);
        }
        id.is_some()
    }

    pub fn add_bundle(&mut self, context: &Context, bundle: Bundle, source: Source) {
        self.enqueue(
            bundle,
            Entry {
                source,
                units: Vec::new(),
                wire: None,
                sole_head: None,
            },
            context.time.now,
        );
    }

    /// Tries the bundles that waited for something, after the replica has changed.
    pub fn retry_blocked(&mut self, context: &Context) {
        let is_full_retry = context.time.now >= self.next_full_retry_at;
        if is_full_retry {
            self.next_full_retry_at = context.time.now + SWEEP_INTERVAL;
        }
        let hints = &self.hints;
        let is_ready = |blocked: &mut Blocked| {
            let resolver = hints.get_resolver(&context.replica, blocked.supply.relay);
            !blocked.has_failed
                && (is_full_retry
                    || blocked
                        .awaited
                        .is_none_or(|(unit, slot)| resolver.get_base(unit, slot).is_some()))
        };
        let retried: Vec<_> = self.blocked.extract_if(.., is_ready).collect();
        for blocked in retried {
            self.resolve(
                context,
                blocked.wire,
                blocked.supply,
                blocked.since,
                Duration::ZERO,
            );
        }
    }

    pub fn list_pending(&self, units: &mut FixedBitSet) {
        units.clear();
        self.iter_pending()
            .flat_map(|entry| &entry.units)
            .for_each(|unit| units.grow_and_insert(unit.to_index()));
    }

    /// Returns the units whose newer heads would let a bundle resolve that has waited for `delay`.
    pub fn iter_behind(
        &self,
        now: Monotonic,
        relay: Option<UnitId>,
        delay: Duration,
    ) -> impl Iterator<Item = UnitId> {
        (self.blocked.iter())
            .filter(move |blocked| {
                relay.is_none_or(|relay| relay == blocked.supply.relay)
                    && (delay..MAX_BEHIND_AGE).contains(&(now - blocked.since))
                    && blocked.supply.hop_count != LOCAL_HOP_COUNT
            })
            .flat_map(|blocked| blocked.behind_units.iter().copied())
    }

    /// Adds what the bundles from `relay` wait for, apart from newer heads.
    pub fn fill_pull(&self, relay: UnitId, pull: &mut Pull) {
        for blocked in self
            .blocked
            .iter()
            .filter(|blocked| blocked.supply.relay == relay)
        {
            pull.members.extend(
                blocked
                    .stuck_units
                    .iter()
                    .map(|unit| (*unit, blocked.wire.slot)),
            );
            if blocked.has_failed {
                pull.bundles
                    .push((blocked.wire.members[0].0, blocked.wire.slot));
            }
            pull.certificates.extend(&blocked.missing_keys);
        }
        pull.members.truncate(MAX_MEMBER_COUNT);
        pull.certificates.sort();
        pull.certificates.dedup();
        pull.certificates.truncate(MAX_LIST_LENGTH);
        pull.bundles.truncate(MAX_LIST_LENGTH);
    }

    pub fn poll(&mut self, context: &mut Context, is_relay: bool) {
        let now = context.time.now;
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.remove_expired(now);
            self.hints.remove_expired(context.time.slot);
        }
        if std::mem::take(&mut self.has_new_hints) {
            self.retry_blocked(context);
        }
        // One job at a time: whatever arrives meanwhile shares the next one.
        // A node that has just become a relay does not wait for its last job of low priority.
        let is_free = self.in_flight.is_empty() || is_relay && !self.is_last_job_urgent;
        if is_free
            && self
                .flush_at
                .is_some_and(|flush_at| context.is_due(flush_at))
        {
            (self.flush_at, self.queued_bytes) = (None, 0);
            let (bundles, entries) = std::mem::take(&mut self.queued).into_iter().unzip();
            let job = VerifyJob {
                bundles,
                weight_seed: context.replica.rng.random(),
            };
            (self.next_job_id, self.is_last_job_urgent) = (self.next_job_id + 1, is_relay);
            self.in_flight.insert(self.next_job_id, entries);
            context.outputs.push(Output::Verify {
                job_id: self.next_job_id,
                job,
                is_urgent: is_relay,
            });
        }
    }

    pub fn handle_verdicts(&mut self, context: &Context, job_id: u64, verdicts: Vec<Verdict>) {
        let mut verified = Vec::new();
        for (entry, verdict) in self
            .in_flight
            .remove(&job_id)
            .into_iter()
            .flatten()
            .zip(verdicts)
        {
            self.hints
                .remove_queued(verdict.as_deref().unwrap_or_else(|bundle| bundle));
            match (verdict, entry.source) {
                (Ok(bundle), source) => {
                    verified.push((bundle.clone(), source));
                    self.unshared.note_verified(&bundle);
                    self.findings.push(Finding::Verified(bundle, source));
                }
                (
                    Err(bundle),
                    Source::Uplink {
                        is_self_contained, ..
                    },
                ) => {
                    let origin = bundle.runs()[0].certificate.key.unit;
                    self.findings.push(Finding::InvalidUplink {
                        origin,
                        is_self_contained,
                    });
                }
                (Err(bundle), Source::Relay(supply)) => {
                    // Another relay's copy must not count as a duplicate of a good bundle.
                    self.seen.remove(&bundle.id());
                    self.handle_failure(context.time.now, entry.wire, supply);
                }
                (Err(_), Source::Direct) => self.findings.push(Finding::InvalidDirectUpdate),
                (Err(_), _) => {}
            }
        }
        verified
            .iter()
            .for_each(|(bundle, source)| self.settle_blocked(bundle, *source));
    }

    /// Drops the blocked copies of a bundle that has verified.
    fn settle_blocked(&mut self, bundle: &Bundle, source: Source) {
        let is_copy = |blocked: &mut Blocked| {
            blocked.wire.signature == *bundle.seal()
                || blocked.has_failed && has_same_members(&blocked.wire, bundle)
        };
        for blocked in self.blocked.extract_if(.., is_copy) {
            let is_explained = blocked.wire.signature == *bundle.seal()
                && matches!(source, Source::Relay(supply) if supply.relay == blocked.supply.relay);
            if blocked.has_failed && !is_explained {
                // Only a member that has forked could excuse that, so the relay is not blamed yet.
                self.findings.push(Finding::Corrupt(Supply {
                    was_signed: false,
                    ..blocked.supply
                }));
            }
        }
    }

    /// An implicit bundle also fails when a member has forked, so the relay may first explain it.
    fn handle_failure(&mut self, now: Monotonic, wire: Option<WireBundle>, supply: Supply) {
        self.hints.remove_relay(supply.relay);
        let is_open_failure =
            |blocked: &&Blocked| blocked.has_failed && blocked.supply.relay == supply.relay;
        let open_count = self.blocked.iter().filter(is_open_failure).count();
        if open_count > 0 && !supply.was_signed {
            // Asking for signatures blames nobody, and takes time that should start now.
            self.findings.push(Finding::Corrupt(supply));
        }
        // A member that has forked invalidates only its own relay's bundles.
        let has_other_members = |blocked: &Blocked| {
            wire.as_ref().is_some_and(|wire| {
                wire.members
                    .iter()
                    .all(|(unit, _)| blocked.wire.members.iter().all(|(other, _)| other != unit))
            })
        };
        if open_count >= 2
            || self
                .blocked
                .iter()
                .filter(is_open_failure)
                .any(has_other_members)
        {
            self.findings.push(Finding::Failing(supply.relay));
        }
        match wire.filter(|_| open_count < MAX_OPEN_FAILURE_COUNT) {
            Some(wire) => self.block(Blocked {
                wire,
                supply,
                since: now,
                has_failed: true,
                awaited: None,
                stuck_units: Vec::new(),
                behind_units: Vec::new(),
                missing_keys: Vec::new(),
            }),
            None => self.findings.push(Finding::Corrupt(supply)),
        }
    }

    /// Returns the bundle's id if it resolved.
    fn resolve(
        &mut self,
        context: &Context,
        wire: WireBundle,
        supply: Supply,
        since: Monotonic,
        delay: Duration,
    ) -> Option<[u8; 16]> {
        let (replica, now) = (&context.replica, context.time.now);
        let has_newer_head = || {
            wire.members
                .iter()
                .any(|(unit, _)| get_head_slot(&replica.chains, *unit) < wire.slot)
        };
        let resolution = wire.resolve(&self.hints.get_resolver(replica, supply.relay));
        let bundle = match resolution {
            Ok(bundle) => bundle,
            Err(ResolveError::Invalid) => {
                let is_self_contained = wire.is_self_contained();
                self.handle_failure(now, Some(wire).filter(|_| !is_self_contained), supply);
                return None;
            }
            Err(ResolveError::Missing { bases, keys }) => {
                if has_newer_head() {
                    self.has_new_hints |= self.hints.add_members(replica, supply.relay, &wire);
                    // A predecessor behind the head will not come with newer heads. The node's own
                    // bundle shows whether its relay works, so it does not wait its turn either.
                    let is_own = supply.hop_count == 0
                        && wire
                            .members
                            .iter()
                            .any(|(unit, _)| *unit == context.get_own_unit());
                    let is_stuck = |(unit, slot): &(UnitId, Slot)| {
                        get_head_slot(&replica.chains, *unit)
                            .max(self.hints.get_newest_slot(supply.relay, *unit))
                            >= *slot
                            || is_own && bases.len() <= MAX_MEMBER_COUNT
                    };
                    // An older bundle is not worth it: the members' next ones do without it.
                    let is_current = wire.slot + Slot::from(context.schedule.max_cadence)
                        > context.time.slot
                        || wire.slot + MAX_BASE_DISTANCE < context.time.slot;
                    let list_units = |expects_stuck| {
                        (bases.iter())
                            .filter(|base| is_current && is_stuck(base) == expects_stuck)
                            .map(|(unit, _)| *unit)
                            .collect()
                    };
                    let (stuck_units, behind_units) = (list_units(true), list_units(false));
                    self.block(Blocked {
                        wire,
                        supply,
                        since,
                        has_failed: false,
                        awaited: bases.last().copied(),
                        stuck_units,
                        behind_units,
                        missing_keys: keys,
                    });
                }
                return None;
            }
        };
        let held = replica.chains.get(wire.members[0].0, wire.slot);
        if held.is_some_and(|held| is_altered_copy(&wire, &bundle, &held.bundle)) {
            self.findings.push(Finding::Corrupt(supply));
            return None;
        }
        let id = bundle.id();
        if self.note_duplicate(id, supply) {
            return Some(id);
        }
        let sole_head = match bundle.runs() {
            [run] => Some(*run.head()),
            _ => None,
        };
        let has_conflict = |intake: &Self| {
            sole_head.is_some_and(|head| intake.has_pending_conflict(supply.relay, &head))
        };
        if has_conflict(self) {
            return Some(id);
        }
        let is_recent = bundle.slot() + MAX_BASE_DISTANCE >= context.time.slot;
        let is_news = bundle
            .runs()
            .iter()
            .any(|run| is_news(replica, &run.updates, is_recent));
        if self.seen.len() < MAX_SEEN_COUNT {
            // A relay's own bundles would come from another relay if it retired.
            let sole_supply = Some(supply).filter(|_| {
                is_news && is_recent && (1..=MAX_HOP_COUNT).contains(&supply.hop_count)
            });
            self.seen.insert(
                id,
                Seen {
                    at: now,
                    slot: wire.slot,
                    members: wire.list_members(),
                    sole_supply,
                },
            );
        }
        if is_news {
            self.unshared.add_candidate(now, id, supply);
            let is_current = context.time.unix_ms - replica.get_incident().to_start_ms(wire.slot)
                < MAX_PENDING_AGE_MS;
            let units = wire
                .members
                .iter()
                .map(|(unit, _)| *unit)
                .filter(|_| is_current)
                .collect();
            let wire = Some(wire).filter(|wire| !wire.is_self_contained());
            self.enqueue(
                bundle,
                Entry {
                    source: Source::Relay(supply),
                    units,
                    wire,
                    sole_head,
                },
                now + delay,
            );
            if has_conflict(self) {
                // Until the key is marked, a flooder's valid frames are all read.
                self.flush_at = Some(now);
            }
        }
        Some(id)
    }

    fn iter_pending(&self) -> impl Iterator<Item = &Entry> {
        (self.queued.iter().map(|(_, entry)| entry)).chain(self.in_flight.values().flatten())
    }

    /// Returns whether two different updates from `relay`, with the key and slot of `head`, wait for
    /// their check. They make a proof or show a corrupt stream, so a third would only delay the verifier.
    fn has_pending_conflict(&self, relay: UnitId, head: &HashedUpdate) -> bool {
        let mut hashes = (self.iter_pending())
            .filter(|entry| matches!(entry.source, Source::Relay(supply) if supply.relay == relay))
            .filter_map(|entry| entry.sole_head.as_ref())
            .filter(|other| (other.key(), other.slot()) == (head.key(), head.slot()))
            .map(HashedUpdate::hash);
        (hashes.next()).is_some_and(|first| hashes.any(|hash| hash != first))
    }

    fn note_duplicate(&mut self, id: [u8; 16], supply: Supply) -> bool {
        self.unshared.note_copy(&id, supply.relay);
        let Some(seen) = self.seen.get_mut(&id) else {
            return false;
        };
        // A copy that has travelled further may have come through this very node.
        seen.sole_supply.take_if(|first| {
            first.relay != supply.relay && supply.hop_count <= first.hop_count.saturating_add(1)
        });
        true
    }

    fn enqueue(&mut self, bundle: Bundle, entry: Entry, flush_at: Monotonic) {
        if self.queued.len() < MAX_QUEUED_COUNT && self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += bundle.count_memory_bytes();
            if matches!(entry.source, Source::Relay(_)) {
                self.hints.add_queued(&bundle);
                self.has_new_hints |= !self.blocked.is_empty();
            }
            self.queued.push((bundle, entry));
            self.flush_at = Some(
                self.flush_at
                    .map_or(flush_at, |earlier| earlier.min(flush_at)),
            );
        }
    }

    fn block(&mut self, blocked: Blocked) {
        let is_same = |other: &Blocked| {
            other.wire == blocked.wire
                && (!blocked.has_failed || other.supply.relay == blocked.supply.relay)
        };
        if !self.blocked.iter().any(is_same) {
            if self.blocked.len() == MAX_BLOCKED_COUNT {
                self.blocked.remove(0);
            }
            self.blocked.push(blocked);
        }
    }

    fn remove_expired(&mut self, now: Monotonic) {
        let expired = self
            .seen
            .extract_if(|_, seen| now - seen.at > SEEN_LIFETIME);
        self.findings.extend(
            expired.filter_map(|(_, seen)| Some(Finding::Exclusive(seen.sole_supply?.relay))),
        );
        self.encodings.retain(|_, id| self.seen.contains_key(id));
        let expired = self.blocked.extract_if(.., |blocked| {
            now - blocked.since
                > if blocked.has_failed {
                    EXPLANATION_TIMEOUT
                } else {
                    BLOCKED_LIFETIME
                }
        });
        self.findings.extend(
            expired
                .filter(|blocked| blocked.has_failed)
                .map(|blocked| Finding::Failing(blocked.supply.relay)),
        );
    }
}

fn has_same_members(wire: &WireBundle, bundle: &Bundle) -> bool {
    let units = bundle.runs().iter().map(|run| run.certificate.key.unit);
    wire.slot == bundle.slot() && units.eq(wire.members.iter().map(|(unit, _)| *unit))
}

/// The heads determine the aggregate signature, so a bundle that shares just one of the two with
/// a verified `original` is corrupt. That takes no signature check to tell.
fn is_altered_copy(wire: &WireBundle, resolved: &Bundle, original: &Bundle) -> bool {
    let has_same_heads = || {
        std::iter::zip(resolved.runs(), original.runs())
            .all(|(run, other)| run.head().hash() == other.head().hash())
    };
    matches!(wire.signature, Seal::Aggregate(_))
        && has_same_members(wire, original)
        && (wire.signature == *original.seal()) != has_same_heads()
}

/// An update that equals a held one is not news. One that contradicts a held one is, even in an
/// old slot, until there is a proof.
fn is_news(replica: &Replica, updates: &[HashedUpdate], is_recent: bool) -> bool {
    updates.iter().rev().any(|update| {
        let (key, slot) = (update.key(), update.slot());
        let held = replica
            .chains
            .get(key.unit, slot)
            .map(Held::get_update)
            .filter(|held| held.key() == key);
        let is_new_head =
            replica.directory.is_current(key) && get_head_slot(&replica.chains, key.unit) < slot;
        match held {
            Some(held) if held.hash() == update.hash() => false,
            None if is_recent || is_new_head => true,
            _ => {
                replica.directory.get_proof(key).is_none()
                    && replica.chains.find_rival(update).is_some()
            }
        }
    })
}
