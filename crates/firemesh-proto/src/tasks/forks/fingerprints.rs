//! The runs whose fingerprints this node has to publish, and the comparison of other nodes' with its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_dissemination::wire::item::{Notice, NoticeKind};
use firemesh_types::KeyId;
use rand::Rng;

use super::Context;
use super::evidence::EvidenceQueue;
use super::history_search::{is_audited, visit_overlapping_runs};
use super::notices::{Notices, get_max_content_length, is_airtime_idle};
use super::request_log::{RequestLog, RunId};
use crate::parameters::*;
use crate::wire::fingerprints::{
    FingerprintGroup, Fingerprints, MEAN_FINGERPRINT_BYTES, RunHash, RunSpan,
};

/// For each kind. Beyond it the largest requests are dropped, until an inventory repeats them.
const MAX_PENDING_COUNT: usize = 8192;
/// A key with this many pending runs gets groups of its own. The others are grouped by bundle.
const MIN_KEY_GROUP_LENGTH: usize = 4;
const MAX_GROUP_LENGTH: usize = 64;
/// The first notice samples this many runs of each key, because every node decodes a bundle for each.
const SAMPLE_LENGTH: usize = 12;
const KINDS: [NoticeKind; 2] = [NoticeKind::Fingerprints, NoticeKind::BackgroundFingerprints];

/// Held runs that another node may hold in another version.
pub struct Request {
    pub runs: Vec<RunId>,
    pub is_urgent: bool,
}

#[derive(Default)]
pub struct FingerprintQueue {
    /// For each of `KINDS`.
    pending: [BTreeMap<RunId, PendingRun>; 2],
    requests: RequestLog,
    /// Until then urgent notices are not samples.
    sampled_until_ms: Ms,
}

#[derive(Clone, Copy)]
struct PendingRun {
    /// True if no other node's notice stands in for this node's.
    is_mandatory: bool,
    /// The fewest runs in a request for it. Small requests go first, so that no large one displaces them.
    request_length: usize,
}

impl FingerprintQueue {
    /// `notice` has caused the request. Beyond its author's budget, the request is not urgent.
    pub fn add_request(
        &mut self,
        context: &mut Context,
        notices: &mut Notices,
        notice: &Notice,
        mut request: Request,
    ) {
        request
            .runs
            .drain(..request.runs.len().saturating_sub(MAX_PENDING_COUNT));
        let is_prompt = request.is_urgent && notice.kind != NoticeKind::Inventory;
        let runs = Vec::from_iter(request.runs.into_iter().filter_map(|run| {
            Some((
                run,
                self.requests.add_request(context.now_ms, run, is_prompt)?,
            ))
        }));
        if runs.is_empty() {
            return;
        }
        let length = MEAN_FINGERPRINT_BYTES * runs.len();
        let is_urgent = request.is_urgent && notices.charge_answer(context, notice, length);
        tracing::trace!(author = %notice.author, ?notice.kind, is_urgent, run_count = runs.len(), age_ms = context.get_slot_age_ms(runs[0].0.0), "fingerprints requested");
        let draw = (context.rng).random_range(0.0..context.load.get_unit_count() as f64);
        for &(run, holder_count) in &runs {
            let is_urgent = is_urgent && (is_prompt || holder_count < 1.0);
            let pending = self.pending[usize::from(!is_urgent)]
                .entry(run)
                .or_insert(PendingRun {
                    is_mandatory: false,
                    request_length: runs.len(),
                });
            pending.is_mandatory |= draw < holder_count;
            pending.request_length = pending.request_length.min(runs.len());
        }
        for pending in self
            .pending
            .iter_mut()
            .filter(|pending| pending.len() > MAX_PENDING_COUNT)
        {
            let dropped = sort_runs(pending).split_off(MAX_PENDING_COUNT);
            dropped.iter().for_each(|run| _ = pending.remove(run));
        }
    }

    pub fn compare(
        &mut self,
        context: &mut Context,
        notices: &mut Notices,
        evidence: &mut EvidenceQueue,
        notice: &Notice,
        published: &Fingerprints,
    ) {
        let fingerprints = BTreeMap::from_iter(
            (published.groups.iter())
                .flat_map(|group| group.fingerprints.iter().copied())
                .filter(|(span, _)| is_audited(context, span.key)),
        );
        let (mut held, mut conflicts) = (
            BTreeMap::new(),
            BTreeMap::<KeyId, (RunId, Arc<[u8]>)>::new(),
        );
        let mut shorter_runs = BTreeMap::new();
        visit_overlapping_runs(context, fingerprints.keys().copied(), |span, run, bytes| {
            let id = (run.head().slot(), span.key);
            match RunHash::new(run, span.last_slot) {
                Some(hash) if hash.compute_fingerprint(published.salt) == fingerprints[&span] => {
                    held.insert(span, hash);
                }
                Some(_) => {
                    _ = conflicts
                        .entry(span.key)
                        .or_insert_with(|| (id, bytes.into()))
                }
                None => _ = shorter_runs.insert(span, id),
            }
        });
        // Only the holder of the longer run can compare the two.
        shorter_runs.retain(|span, _| !held.contains_key(span));
        let mut runs = Vec::from_iter(shorter_runs.into_values());
        for group in &published.groups {
            let spans = group.fingerprints.iter().map(|(span, _)| span);
            let hashes: Option<Vec<_>> =
                spans.clone().map(|span| held.get(span).copied()).collect();
            let ids = spans.map(|span| (span.last_slot, span.key));
            match hashes.map(|hashes| FingerprintGroup::new(published.salt, &hashes) == *group) {
                Some(true) => ids.for_each(|id| self.remove_run(id, false)),
                Some(false) => runs.extend(ids),
                None => {}
            }
        }
        // For a conflict that gets no evidence from this node, the other holder publishes it.
        let mut conflicts = Vec::from_iter(conflicts.into_values());
        conflicts.sort_by_key(|(_, bytes)| bytes.len());
        for (index, (run, bytes)) in conflicts.into_iter().enumerate() {
            let is_queued = (index == 0 || is_airtime_idle(context))
                && evidence.add_conflict(context, notices, notice, run, bytes);
            runs.extend((!is_queued).then_some(run));
        }
        let is_urgent = notice.kind == NoticeKind::Fingerprints;
        if is_urgent {
            self.sampled_until_ms = context.now_ms + SEARCH_TIMEOUT_MS;
        }
        self.add_request(context, notices, notice, Request { runs, is_urgent });
    }

    /// Returns whether work remains.
    pub fn poll(&mut self, context: &mut Context, notices: &mut Notices) -> bool {
        for (index, kind) in KINDS.into_iter().enumerate() {
            let slot = self.pending[index].keys().next().map(|(slot, _)| *slot);
            if notices.is_turn(context, kind, slot)
                && let Some(content) = self.take_content(context, index)
            {
                notices.publish(context, kind, &content);
            }
        }
        self.pending.iter().any(|pending| !pending.is_empty())
    }

    /// A mandatory run outlasts another node's notice, but is then no longer urgent.
    fn remove_run(&mut self, run: RunId, is_own_notice: bool) {
        let removed = self.pending.each_mut().map(|pending| pending.remove(&run));
        let mandatory = removed
            .into_iter()
            .flatten()
            .find(|pending| pending.is_mandatory && !is_own_notice);
        self.pending[1].extend(mandatory.map(|pending| (run, pending)));
    }

    /// Removes as many runs of `self.pending[index]` as fit a notice, and returns that.
    fn take_content(&mut self, context: &mut Context, index: usize) -> Option<Vec<u8>> {
        let (max_length, salt) = (get_max_content_length(context), context.rng.random());
        let chosen = self.choose_runs(context, index, max_length / MEAN_FINGERPRINT_BYTES);
        let groups = group_runs(context, &chosen);
        let (mut published, mut content) = (
            Fingerprints {
                salt,
                groups: Vec::new(),
            },
            None,
        );
        let mut omitted = Vec::new();
        for runs in groups
            .iter()
            .flat_map(|runs| runs.chunks(MAX_GROUP_LENGTH.min(max_length / 12)))
        {
            published.groups.push(FingerprintGroup::new(salt, runs));
            match published.encode() {
                bytes if bytes.len() <= max_length => content = Some(bytes),
                _ => {
                    published.groups.pop();
                    omitted.extend(runs.iter().map(|run| (run.span.last_slot, run.span.key)));
                }
            }
        }
        // This also drops the runs that have left the history.
        (chosen.into_iter().filter(|run| !omitted.contains(run)))
            .for_each(|run| self.remove_run(run, true));
        content
    }

    /// Urgent runs go by key, the longest overlap first.
    fn choose_runs(&mut self, context: &Context, index: usize, max_count: usize) -> Vec<RunId> {
        let pending = &mut self.pending[index];
        pending.retain(|(_, key), _| is_audited(context, *key));
        if KINDS[index] == NoticeKind::BackgroundFingerprints {
            return sort_runs(pending).into_iter().take(max_count).collect();
        }
        let sample_length = match context.now_ms >= self.sampled_until_ms {
            true => SAMPLE_LENGTH,
            false => max_count,
        };
        self.sampled_until_ms = context.now_ms + SEARCH_TIMEOUT_MS;
        let mut runs = Vec::from_iter(pending.keys().copied());
        runs.sort_by_key(|(_, key)| *key);
        let mut by_key = Vec::from_iter(runs.chunk_by(|first, second| first.1 == second.1));
        by_key.sort_by_key(|runs| std::cmp::Reverse(runs.len()));
        let samples = (by_key.into_iter())
            .flat_map(|runs| runs.iter().step_by(runs.len().div_ceil(sample_length)));
        samples.take(max_count).copied().collect()
    }
}

/// Returns the runs of small requests first, and of those the newest.
fn sort_runs(pending: &BTreeMap<RunId, PendingRun>) -> Vec<RunId> {
    let mut runs = Vec::from_iter(pending.iter().rev());
    runs.sort_by_key(|(_, pending)| pending.request_length);
    runs.into_iter().map(|(run, _)| *run).collect()
}

/// A listener can check a group's digest only if it holds all its runs, so a group has the runs of one
/// key, or else of one bundle.
fn group_runs(context: &Context, runs: &[RunId]) -> Vec<Vec<RunHash>> {
    let spans = runs.iter().map(|&(slot, key)| RunSpan {
        key,
        first_slot: slot,
        last_slot: slot,
    });
    let mut held = BTreeMap::new();
    visit_overlapping_runs(context, spans, |span, run, bytes| {
        held.extend(RunHash::new(run, span.last_slot).map(|hash| (span, (hash, bytes))));
    });
    let held = Vec::from_iter(held.into_values());
    let (mut groups, mut by_bundle) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for of_key in held.chunk_by(|first, second| first.0.span.key == second.0.span.key) {
        if of_key.len() >= MIN_KEY_GROUP_LENGTH {
            groups.push(Vec::from_iter(of_key.iter().map(|(hash, _)| *hash)));
        } else {
            (of_key.iter())
                .for_each(|(hash, bytes)| by_bundle.entry(*bytes).or_default().push(*hash));
        }
    }
    groups.extend(by_bundle.into_values());
    groups
}
