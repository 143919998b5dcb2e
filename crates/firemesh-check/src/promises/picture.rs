//! The second pass: replays each honest node's picture and checks every entry as it appears.

use firemesh_types::{FeedEvent, KeyId, Slot, Trust};
use rayon::prelude::*;

use super::accountability::Receipt;
use super::deadline::{DeadlineTracker, Latencies, Obligations};
use super::restart::Regression;
use super::silence::StaleSpan;
use super::{Evidence, SPREAD_MICROS};
use crate::findings::{Clause, Findings, Violation};
use crate::interval::{FOREVER, MILLISECOND};
use crate::record::{Change, HarnessMicros, Promise, ShownEntry};
use crate::summary::Fact;
use crate::world::Boot;

/// A mark and the entry that shows it are two events, which one batch need not hold together.
const MARK_DISPLAY_MICROS: i64 = 250 * MILLISECOND;

/// The findings of the replay, and the evidence for the clauses that compare observers.
#[derive(Default)]
pub struct Replay {
    pub findings: Findings,
    pub latencies: Latencies,
    pub receipts: Vec<Receipt>,
    pub regressions: Vec<Regression>,
    pub stale_spans: Vec<StaleSpan>,
    /// Each torn feed's file name, and whether its process was killed.
    pub torn_files: Vec<(String, bool)>,
}

/// What the current process shows and knows of one origin.
#[derive(Clone, Copy, Default)]
struct Entry {
    sequence: Option<Slot>,
    since: HarnessMicros,
    /// The key epoch of the entry, if it is shown as trusted.
    trusted_epoch: Option<u16>,
    /// Lower key epochs are known to be replaced or revoked.
    first_valid_epoch: u32,
    is_listed: bool,
    /// The sequence number and log index of the last entry, in this process or an earlier one.
    last_shown: Option<(Slot, usize)>,
}

struct Observer<'a> {
    evidence: &'a Evidence<'a>,
    replay: &'a mut Replay,
    index: usize,
    tracker: DeadlineTracker<'a>,
    entries: Vec<Entry>,
    marks: Vec<(KeyId, HarnessMicros)>,
    clock: Clock,
}

#[derive(Default)]
struct Clock {
    /// The node's monotonic clock minus true time.
    monotonic_offset: i64,
    /// The node's idea of GNSS time minus its monotonic clock.
    time_base_offset: Option<i64>,
    /// The same for the upper end of its time. Older records have none.
    max_base_offset: Option<i64>,
    has_entries: bool,
}

pub fn replay_pictures(evidence: &Evidence, obligations: &Obligations) -> anyhow::Result<Replay> {
    let create_replay = || Replay {
        latencies: Latencies::new(obligations, evidence.world.nodes.len()),
        ..Replay::default()
    };
    let observers = evidence.world.list_honest_nodes();
    // Few, large batches keep the number of histograms low.
    let batch_size = observers
        .len()
        .div_ceil(2 * rayon::current_num_threads())
        .max(4);
    observers
        .par_chunks(batch_size)
        .map(|batch| {
            let mut replay = create_replay();
            for &index in batch {
                Observer::new(evidence, obligations, index, &mut replay).replay_feeds()?;
            }
            Ok(replay)
        })
        .try_reduce_with(|first, second| Ok(first.merge(second)))
        .unwrap_or_else(|| Ok(create_replay()))
}

impl Replay {
    fn merge(mut self, other: Self) -> Self {
        self.findings = self.findings.merge(other.findings);
        self.latencies.merge(&other.latencies);
        self.receipts.extend(other.receipts);
        self.regressions.extend(other.regressions);
        self.stale_spans.extend(other.stale_spans);
        self.torn_files.extend(other.torn_files);
        self
    }
}

impl<'a> Observer<'a> {
    fn new(
        evidence: &'a Evidence<'a>,
        obligations: &'a Obligations,
        index: usize,
        replay: &'a mut Replay,
    ) -> Self {
        let node_count = evidence.world.nodes.len();
        Self {
            evidence,
            replay,
            index,
            tracker: DeadlineTracker::new(obligations, index, node_count),
            entries: vec![Entry::default(); node_count],
            marks: Vec::new(),
            clock: Clock::default(),
        }
    }

    fn replay_feeds(mut self) -> anyhow::Result<()> {
        let world = self.evidence.world;
        for boot in &world.nodes[self.index].boots {
            self.start_process(boot);
            let feed = world.open_feed(self.index, boot);
            if feed.read_changes(|time, change| self.apply_change(time, change))? {
                self.replay
                    .torn_files
                    .push((feed.get_file_name(), boot.end < FOREVER));
            }
            let end = boot.end.min(world.end + 1);
            (0..self.entries.len()).for_each(|origin| self.close_entry(origin, end));
        }
        for origin in 0..self.entries.len() {
            self.tracker.judge_pairs(
                origin,
                Slot::MAX,
                None,
                &mut self.replay.latencies,
                &mut self.replay.findings,
            );
        }
        Ok(())
    }

    fn start_process(&mut self, boot: &Boot) {
        for entry in &mut self.entries {
            *entry = Entry {
                since: boot.start,
                last_shown: entry.last_shown,
                ..Entry::default()
            };
        }
        self.marks.clear();
        self.clock = Clock::default();
    }

    fn apply_change(&mut self, time: HarnessMicros, change: Change) {
        match change {
            Change::Shown(shown) => self.check_entry(time, &shown),
            Change::Restored(restored) => self.check_restored_entry(time, &restored),
            Change::Received {
                key,
                sequence,
                hash_prefix,
            } => {
                let origin = key.unit.to_index();
                if let Some(log) = self.evidence.logs.get(origin)
                    && let Some(update_index) = log.find_received(
                        key,
                        sequence,
                        hash_prefix,
                        self.entries[origin].get_hint(),
                    )
                {
                    self.note_received(time, origin, update_index);
                }
            }
            Change::Enrolled(unit) => {
                if let Some(entry) = self.entries.get_mut(unit.to_index()) {
                    entry.is_listed = true;
                }
            }
            Change::ClockOffset(offset) => {
                self.clock.monotonic_offset = offset;
                self.check_age(time, None);
            }
            Change::Event(event) => self.apply_event(time, &event),
        }
    }

    fn apply_event(&mut self, time: HarnessMicros, event: &FeedEvent) {
        match *event {
            FeedEvent::TimeSet(time_base) => {
                self.clock.time_base_offset = Some(time_base.offset_micros);
                self.check_age(time, None);
            }
            FeedEvent::TimeBoundSet(bound) => {
                self.clock.max_base_offset = Some(bound.max_base.offset_micros);
                self.check_max_age(time);
            }
            FeedEvent::AgeOffsetSet { unit, offset_ms } => {
                let node = self.evidence.world.nodes.get(unit.to_index());
                if node.is_some_and(|node| node.is_honest()) {
                    self.check_age(time, Some((unit.to_index(), offset_ms)));
                }
            }
            _ => {}
        }
        match Fact::from_event(event) {
            Some(Fact::Retired(key)) => {
                if let Some(entry) = self.entries.get_mut(key.unit.to_index()) {
                    entry.first_valid_epoch = entry.first_valid_epoch.max(u32::from(key.epoch) + 1);
                }
            }
            Some(Fact::Marked(key)) => self.marks.push((key, time)),
            _ => {}
        }
    }

    /// Returns by how much a time base with `offset` is ahead, once the node shows ages.
    fn compute_error_ms(&self, offset: Option<i64>) -> Option<f64> {
        let offset = offset.filter(|_| self.clock.has_entries)?;
        Some(offset.saturating_add(self.clock.monotonic_offset) as f64 / 1e3)
    }

    /// Every age is the node's time minus a signed fix time, so all ages share the clock's error.
    /// `age_offset` is one origin, and the milliseconds that the node adds to its age.
    fn check_age(&mut self, time: HarnessMicros, age_offset: Option<(usize, u64)>) {
        let Some(error_ms) = self.compute_error_ms(self.clock.time_base_offset) else {
            return;
        };
        let error_ms = error_ms + age_offset.map_or(0, |(_, offset_ms)| offset_ms) as f64;
        let limit_ms = self.evidence.world.compute_age_error_limit_ms(self.index);
        if error_ms.abs() > limit_ms {
            let violation = Violation {
                time,
                origin: age_offset.map(|(origin, _)| origin),
                observer: self.index,
                sequence: None,
                clause: Clause::WrongAge,
            };
            self.replay.findings.add_violation(violation, || {
                let subject = age_offset.map_or("every", |_| "the");
                format!("{subject} age is off by {error_ms:+.0} ms, limit {limit_ms} ms")
            });
        }
        if age_offset.is_none() {
            self.check_max_age(time);
        }
    }

    fn check_max_age(&mut self, time: HarnessMicros) {
        let Clock {
            time_base_offset,
            max_base_offset,
            ..
        } = self.clock;
        let offset = (max_base_offset.zip(time_base_offset)).map(|(max, base)| max.max(base));
        if let Some(error_ms) = self.compute_error_ms(offset).filter(|error| *error < 0.0) {
            let violation = Violation {
                time,
                origin: None,
                observer: self.index,
                sequence: None,
                clause: Clause::MaxAgeTooLow,
            };
            self.replay.findings.add_violation(violation, || {
                format!("every age_max_ms is {:.0} ms below the true age", -error_ms)
            });
        }
    }

    /// A stored entry has no sequence number and meets no deadline. Its position, trust and age
    /// are served like any other's.
    fn check_restored_entry(&mut self, time: HarnessMicros, restored: &ShownEntry) {
        let origin = restored.key.unit.to_index();
        let observer = self.index;
        let locate = |clause| Violation {
            time,
            origin: Some(origin),
            observer,
            sequence: Some(restored.sequence),
            clause,
        };
        let findings = &mut self.replay.findings;
        let log = self.evidence.logs.get(origin);
        if log.is_none_or(|log| log.find_shown(restored, 0).is_none()) {
            findings.add_violation(locate(Clause::UnsignedEntry), || {
                "the stored entry equals no signed update".to_owned()
            });
            return;
        }
        let ShownEntry { key, trust, .. } = *restored;
        if trust == Trust::Untrusted && !self.evidence.world.is_key_exposed(key, time) {
            findings.add_violation(locate(Clause::HonestKeyMarked), || {
                format!("the stored entry of key epoch {} is untrusted", key.epoch)
            });
        }
        self.check_mark_is_shown(origin, time);
        self.entries[origin].trusted_epoch = (trust == Trust::Trusted).then_some(key.epoch);
        self.note_served_age(time);
    }

    fn note_served_age(&mut self, time: HarnessMicros) {
        if !self.clock.has_entries {
            self.clock.has_entries = true;
            self.check_age(time, None);
        }
    }

    fn check_entry(&mut self, time: HarnessMicros, shown: &ShownEntry) {
        let &ShownEntry {
            key,
            sequence,
            trust,
            ..
        } = shown;
        let origin = key.unit.to_index();
        let observer = self.index;
        let locate = |clause| Violation {
            time,
            origin: Some(origin),
            observer,
            sequence: Some(sequence),
            clause,
        };
        let findings = &mut self.replay.findings;
        findings.add_checked(Promise::Authenticity, 1);
        findings.add_checked(Promise::Monotonicity, 1);
        let log = self.evidence.logs.get(origin);
        let Some((log, update_index)) = log
            .and_then(|log| Some((log, log.find_shown(shown, self.entries[origin].get_hint())?)))
        else {
            findings.add_violation(locate(Clause::UnsignedEntry), || {
                format!(
                    "the entry equals no update signed under key epoch {}",
                    key.epoch
                )
            });
            return;
        };
        let (entry, update) = (self.entries[origin], &log.updates[update_index]);
        if let Some(error) = update.fix_error {
            findings.add_violation(locate(Clause::InaccurateEntry), || {
                format!("{error:?} differs from the fix that the origin was handed")
            });
        }
        let is_new = entry.last_shown.is_none_or(|(last_sequence, last_index)| {
            sequence >= last_sequence && update_index != last_index
        });
        if is_new && u32::from(key.epoch) < entry.first_valid_epoch {
            findings.add_violation(locate(Clause::ShownUnderRetiredKey), || {
                format!(
                    "the observer knew that key epoch {} is replaced or revoked",
                    key.epoch
                )
            });
        }
        if trust == Trust::Untrusted && !self.evidence.world.is_key_exposed(key, time) {
            findings.add_violation(locate(Clause::HonestKeyMarked), || {
                format!("key epoch {} is shown as untrusted", key.epoch)
            });
        }
        if !entry.is_listed {
            findings.add_violation(locate(Clause::UnlistedUnit), || {
                "the unit has an entry and is not listed".to_owned()
            });
        }
        if let Some((last_sequence, _)) = entry
            .last_shown
            .filter(|&(last_sequence, _)| sequence < last_sequence)
        {
            if entry.sequence.is_some() {
                for clause in [Clause::SequenceDecreased, Clause::ReplayAccepted] {
                    findings.add_violation(locate(clause), || {
                        format!("an older update replaced sequence {last_sequence}")
                    });
                }
            } else {
                self.replay.regressions.push(Regression {
                    time,
                    observer,
                    origin,
                    sequence,
                    last_sequence,
                });
            }
        }
        if origin != observer {
            update.note_shown(time);
        }
        self.note_received(time, origin, update_index);
        self.tracker.judge_pairs(
            origin,
            sequence,
            Some(time),
            &mut self.replay.latencies,
            &mut self.replay.findings,
        );
        self.replace_entry(time, shown, update_index);
    }

    fn replace_entry(&mut self, time: HarnessMicros, shown: &ShownEntry, update_index: usize) {
        let origin = shown.key.unit.to_index();
        if self.entries[origin].sequence == Some(shown.sequence) {
            self.check_mark_is_shown(origin, time);
        } else {
            self.close_entry(origin, time);
            self.entries[origin].since = time;
        }
        let entry = &mut self.entries[origin];
        entry.sequence = Some(shown.sequence);
        entry.last_shown = Some((shown.sequence, update_index));
        entry.trusted_epoch = (shown.trust == Trust::Trusted).then_some(shown.key.epoch);
        // A node that shows an update has the certificate that replaces the earlier keys.
        entry.first_valid_epoch = entry.first_valid_epoch.max(shown.key.epoch.into());
        self.note_served_age(time);
    }

    fn note_received(&mut self, time: HarnessMicros, origin: usize, update_index: usize) {
        let log = &self.evidence.logs[origin];
        let update = &log.updates[update_index];
        if update.is_made {
            self.tracker.note_received(
                origin,
                log.sequences[update_index],
                &mut self.replay.latencies,
            );
        }
        if update.is_contested {
            self.replay.receipts.push(Receipt {
                key: update.signed.key,
                update_index,
                time,
                recipient: self.index,
            });
        }
    }

    /// Judges the entry of `origin`, which stops being shown at `end`.
    fn close_entry(&mut self, origin: usize, end: HarnessMicros) {
        self.check_mark_is_shown(origin, end);
        let Entry {
            sequence, since, ..
        } = self.entries[origin];
        let world = self.evidence.world;
        let age_start = sequence.map_or(since, |sequence| world.get_slot_time(sequence));
        if end - age_start > SPREAD_MICROS
            && since < end
            && world.nodes[origin].is_honest()
            && world.header.nodes[origin].kind.has_position_source()
        {
            self.replay.stale_spans.push(StaleSpan {
                origin: origin as u16,
                observer: self.index as u16,
                start: since,
                end,
                sequence,
            });
        }
    }

    fn check_mark_is_shown(&mut self, origin: usize, end: HarnessMicros) {
        let entry = &self.entries[origin];
        for &(key, mark_time) in &self.marks {
            if key.unit.to_index() == origin
                && entry.trusted_epoch == Some(key.epoch)
                && end - mark_time > MARK_DISPLAY_MICROS
            {
                let violation = Violation {
                    time: mark_time.max(entry.since),
                    origin: Some(origin),
                    observer: self.index,
                    sequence: entry.sequence,
                    clause: Clause::MarkNotShown,
                };
                self.replay.findings.add_violation(violation, || {
                    format!("key epoch {} is marked and shown as trusted", key.epoch)
                });
            }
        }
    }
}

impl Entry {
    fn get_hint(&self) -> usize {
        self.last_shown.map_or(0, |(_, index)| index)
    }
}
