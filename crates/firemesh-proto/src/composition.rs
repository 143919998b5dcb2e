//! The operations that need both the replica and the link, which know nothing of each other's changes.

use firemesh_clock::{TimeChange, TimeSource};
use firemesh_dissemination::view::parts::{Link, Outputs, Random, Replica};
use firemesh_dissemination::view::{NodeState, View, Writes};
use firemesh_log::{Record, encode_bundle_proof};
use firemesh_replica::{RecordError, ReplicaBoot};
use firemesh_sync::Collection;
use firemesh_sync::records::{compute_proof_id, compute_record_id};
use firemesh_types::{FeedEvent, KeyId, LinkId, Monotonic, ProtocolStatus, UnitId, UnixMs};

use crate::tasks::wrapped_heads::update_head_offsets;
use crate::{Boot, Input, MAX_IDLE_OUTPUT_CAPACITY, Output};

pub fn start_context(boot: &Boot) -> NodeState {
    let replica_boot = ReplicaBoot {
        identity: &boot.identity,
        roster: &boot.roster,
        stored: &boot.stored,
        now: boot.now,
        wall_clock_ms: boot.wall_clock_ms,
    };
    NodeState::new(&replica_boot, boot.radio, boot.may_relay, boot.seed)
}

/// Handles the inputs that no task needs to see. Call it for every input.
pub fn handle_replica_input(context: &mut NodeState, now: Monotonic, input: &Input<'_>) {
    let (replica, outputs) = (&mut context.replica, &mut context.outputs);
    let schedule = &mut context.link.hop_schedule;
    replica.flush_outputs(outputs);
    match *input {
        Input::Frame(..) => return schedule.count_frame(),
        Input::Gnss {
            ref epoch,
            queue_delay,
        } => {
            // A clock that counted the wait for this thread would understate every age.
            let read_at = now.saturating_sub(queue_delay);
            let change = replica.observe_epoch(now, read_at, epoch, outputs);
            apply_time_change(context, change);
        }
        Input::HostClock {
            monotonic_id,
            wall_clock_ms,
        } => replica.set_host_clock(now, monotonic_id, wall_clock_ms),
        Input::CounterLost => replica.clock.require_witness(),
        Input::FixedPosition(position) => replica.own_log.set_fixed_position(position),
        Input::Stored { file, is_durable } => replica.handle_store_result(now, file, is_durable),
        Input::Record(bytes) => {
            if let Ok(record) = Record::decode(bytes, replica.get_incident()) {
                replica.add_submitted_record(now, &record, outputs);
            }
        }
        Input::VerifiedRecord(record) => replica.add_submitted_record(now, record, outputs),
        Input::Messages(bodies) => replica.send_messages(now, bodies, outputs),
        Input::Identity(ref identity) => replica.add_identity(now, identity, outputs),
        _ => {}
    }
    context.schedule_hop_keys();
}

/// Saves records, switches hop keys and makes the node's own update. Returns the next deadline.
pub fn poll_replica(
    context: &mut NodeState,
    now: Monotonic,
    outputs: &mut Vec<Output>,
) -> Monotonic {
    context.replica.flush_outputs(&mut context.outputs);
    update_time(context, now);
    context.replica.poll_records(now, &mut context.outputs);
    context.schedule_hop_keys();
    let Some(time) = context.replica.clock.get_time(now) else {
        return (context.replica).limit_deadline(context.replica.clock.get_fallback_instant());
    };
    let hop_deadline_ms = context.link.poll_hop_keys(time);
    // The feed shows a new hop key before the first update under it.
    drain_outputs(context, outputs);
    let log_deadline_ms = context.replica.poll_own_log(
        time,
        context.link.hop_schedule.is_key_unchecked(),
        context.link.may_send_positions(&context.replica),
        &mut context.outputs,
    );
    (context.replica).limit_deadline(time.to_monotonic(hop_deadline_ms.min(log_deadline_ms)))
}

pub fn drain_outputs(context: &mut NodeState, outputs: &mut Vec<Output>) {
    use firemesh_link::Output as LinkOutput;
    use firemesh_replica::Output as ReplicaOutput;

    outputs.extend(context.outputs.drain(..).map(|output| match output {
        ReplicaOutput::Store { file, bytes } => Output::Store { file, bytes },
        ReplicaOutput::Append { file, bytes } => Output::Append { file, bytes },
        ReplicaOutput::Load(file) => Output::Load(file),
        ReplicaOutput::Remove(file) => Output::Remove(file),
        ReplicaOutput::Feed(event) => Output::Feed(event),
        ReplicaOutput::MessageReply(reply) => Output::MessageReply(reply),
    }));
    context.outputs.shrink_to(MAX_IDLE_OUTPUT_CAPACITY);
    outputs.extend(context.link.drain_outputs().map(|output| match output {
        LinkOutput::Transmit { frame, frame_type } => Output::Transmit {
            link: LinkId::PRIMARY,
            frame,
            frame_type,
        },
        LinkOutput::LoadHopKey(key) => Output::LoadHopKey(LinkId::PRIMARY, key),
        LinkOutput::LoadFallbackHopKey(key) => Output::LoadFallbackHopKey(LinkId::PRIMARY, key),
        LinkOutput::ScheduleHopKeys(loads) => Output::ScheduleHopKeys(LinkId::PRIMARY, loads),
        LinkOutput::HopKeyAdopted { epoch } => Output::Feed(FeedEvent::HopKeyAdopted { epoch }),
    }));
    outputs.extend(
        context
            .verifications
            .drain(..)
            .map(|verification| Output::Verify {
                job_id: verification.verifier as u64,
                job: verification.job,
                is_urgent: verification.is_urgent,
            }),
    );
}

/// Returns the status fields that do not depend on the live path.
pub fn get_replica_status(context: &NodeState, now: Monotonic) -> ProtocolStatus {
    let (replica, schedule) = (&context.replica, &context.link.hop_schedule);
    let pending_hop_key = schedule.get_pending_change();
    // A key that was just submitted takes effect at the next poll.
    let has_due_hop_key = (pending_hop_key.zip(replica.clock.get_time_base(now))).is_some_and(
        |(change, time_base)| {
            change.epoch > replica.records.get_active_hop_epoch()
                && change.activation_ms <= time_base.to_unix_ms(now)
        },
    );
    ProtocolStatus {
        signing: replica.get_signing_state(now, schedule.is_key_unchecked()),
        has_time_conflict: replica.clock.has_conflict(now),
        has_peer_time_conflict: replica.clock.has_peer_conflict(now),
        has_missed_hop_key: context.link.has_missed_hop_key(replica) && !has_due_hop_key,
        hop_key_epoch: schedule.get_epoch(),
        pending_hop_key,
        announced_perimeter_version: replica.spread.get_announced_perimeter_version(now),
        undelivering_units: replica.spread.open_claims.list_overdue_units(now),
        has_missing_messages: (replica.spread.message_lag).is_lagging(now, &replica.records),
        dropped_frames: context.link.drops.to_map(),
        ..ProtocolStatus::default()
    }
}

pub fn add_record(
    context: &mut View<impl Writes<Link> + Writes<Outputs> + Writes<Random> + Writes<Replica>>,
    is_proof: bool,
    bytes: &[u8],
) -> Result<(), RecordError> {
    add_record_from(context, None, is_proof, bytes)
}

/// `sender` has signed every frame that brought `bytes`.
pub fn add_record_from(
    context: &mut View<impl Writes<Link> + Writes<Outputs> + Writes<Random> + Writes<Replica>>,
    sender: Option<UnitId>,
    is_proof: bool,
    bytes: &[u8],
) -> Result<(), RecordError> {
    let (replica, now) = (&mut context.replica, context.time.now);
    let refused_count = replica.refused_certificates.len();
    let (rng, outputs) = (&mut context.rng, &mut context.outputs);
    match replica.add_held_record(now, sender, is_proof, bytes, rng, outputs) {
        Err(RecordError::Invalid) if has_refused_signer(replica, is_proof, bytes) => return Ok(()),
        result => result?,
    }
    // A blamed sender may have verified its bundle with this certificate.
    if replica.refused_certificates.len() > refused_count {
        context.link.clear_ignored_senders();
    }
    replica.spread.confirm_record(compute_record_id(bytes));
    context.schedule_hop_keys();
    Ok(())
}

/// Returns whether `bytes` are valid at a node that trusts the certificates which this one has refused.
fn has_refused_signer(replica: &firemesh_replica::Replica, is_proof: bool, bytes: &[u8]) -> bool {
    let refused = &replica.refused_certificates;
    let resolve = |key| (refused.get(&key)).or(replica.directory.get_certificate(key));
    match is_proof {
        true => firemesh_log::Proof::peek_key(bytes).is_some_and(|key| refused.contains_key(&key)),
        false => {
            !refused.is_empty() && firemesh_log::SignedMessage::verify(bytes, &resolve).is_ok()
        }
    }
}

/// Marks `key` if the encoded bundles prove that it lied. Returns whether it is marked.
pub fn try_prove(
    context: &mut View<impl Writes<Outputs> + Writes<Random> + Writes<Replica>>,
    key: KeyId,
    encoded_bundles: &[&[u8]],
) -> bool {
    let (replica, now) = (&mut *context.replica, context.time.now);
    if replica.directory.get_proof(key).is_none() {
        let proof = encode_bundle_proof(key, encoded_bundles);
        let (rng, outputs) = (&mut *context.rng, &mut context.outputs);
        if (replica.add_held_record(now, None, true, &proof, rng, outputs)).is_ok() {
            (replica.spread.unconfirmed_ids).insert(compute_proof_id(key), Collection::Proofs);
        }
    }
    replica.directory.get_proof(key).is_some()
}

/// Takes the time in a frame that `unit` has signed.
pub fn observe_peer_time(
    context: &mut View<impl Writes<Link> + Writes<Outputs> + Writes<Replica>>,
    unit: UnitId,
    time_ms: UnixMs,
    source: TimeSource,
) {
    let now = context.time.now;
    if (context.replica.clock).observe_frame(now, unit, time_ms, source) {
        update_time(context, now);
    }
}

/// Applies what the clock has observed.
pub fn update_time(
    context: &mut View<impl Writes<Link> + Writes<Outputs> + Writes<Replica>>,
    now: Monotonic,
) {
    let change = context.replica.update_time(now, &mut context.outputs);
    apply_time_change(context, change);
}

fn apply_time_change(
    context: &mut View<impl Writes<Link> + Writes<Outputs> + Writes<Replica>>,
    change: Option<TimeChange>,
) {
    if let Some(change) = change {
        context.link.hop_schedule.apply_time_change(change);
        update_head_offsets(context);
    }
}
