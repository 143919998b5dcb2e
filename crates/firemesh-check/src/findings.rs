//! Counts of checks and violations, with a bounded sample of examples.

use std::collections::BTreeMap;

use firemesh_types::Slot;
use serde::Serialize;

use crate::interval::SECOND;
use crate::record::{HarnessMicros, Promise};

/// Examples that are kept for each clause, besides its earliest violation.
const SAMPLE_SIZE: usize = 9;

/// One way to break a promise. `report.json` names it in snake case. The [crate] defines the terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Clause {
    /// An entry differs in any field from every update that was signed under its key.
    UnsignedEntry,
    /// An entry of a node that is not a rogue is over 1 m (horizontally or in altitude) or 1 m/s
    /// from the fix that the node was handed.
    InaccurateEntry,
    /// An update is newly shown under a key that the observer knows to be replaced or revoked.
    ShownUnderRetiredKey,
    /// A node does not know of a key change after 10 s connected to a node that does.
    KeyChangeNotLearned,
    /// A node does not use a new hop key after 20 s connected to a node that has it. Keyed jammers
    /// are ignored here, or a fleet that never escaped one would pass.
    HopKeyNotAdopted,
    /// An older update replaces an entry.
    ReplayAccepted,
    /// The same event, within one process.
    SequenceDecreased,
    /// A restarted node shows an older update than before, while it or a connected honest node
    /// holds a newer one. A node holds what it has verified or read from its disk, shown or not,
    /// and keeps that through a restart on an intact disk.
    SequenceDecreasedAfterRestart,
    /// A node's time, and so every age that it shows, is off by more than twice `clock_skew_ms`
    /// plus 100 ms. A node that reports no time shows no age.
    WrongAge,
    /// The upper end of a node's time, and so every `age_max_ms` that it shows, is below the truth.
    MaxAgeTooLow,
    /// A pair's latency is over its deadline.
    LateUpdate,
    /// A running node had a fix and made no update. Each of its pairs is infinitely late.
    MissingUpdate,
    /// A node has an entry for a unit that it does not list.
    UnlistedUnit,
    /// A node lacks a silent honest unit's last update after 10 s connected to a node that shows
    /// it. A unit is silent for a set of connected nodes if none gets a newer update for 10 s.
    /// An entry from before a restart does not count, even a newer one.
    SilentUnitNotShown,
    /// A node has not marked a key after 10 s connected to the recipients of two conflicting
    /// updates, delivered at most 30 minutes apart, whose disks are intact.
    ConflictNotMarked,
    /// An entry under a marked key still reads `trusted` 250 ms later.
    MarkNotShown,
    /// A mark is missing 3 s after a restart on an intact disk or after a power loss, or 10 s after
    /// a restart on an old or empty disk with a path to a node that has it.
    MarkLost,
    /// A key that only an honest node holds is marked, or shown as untrusted.
    HonestKeyMarked,
    /// A late pair's 3 s overlap a flood.
    LateDuringFlood,
    /// An honest node's resident memory passes 64 MiB.
    MemoryExceeded,
    /// A connected node lacks an emergency, or a connected addressee an order, 3 s after its user asked.
    LateMessage,
    /// A connected issuer lacks a receipt 10 s after the addressee showed the order, or an
    /// acknowledgement 10 s after its user gave it.
    LateReceipt,
    /// A node lacks one of those after 10 s connected to a node that has had it, itself included.
    /// The 10 s of a restarted node begin with its process.
    MessageNotShown,
    /// A message under an honest key differs from all that it signed, or a tally lists a receipt
    /// that the unit did not sign.
    UnsignedMessage,
    /// A message needs the command role and its signer lacks it, or it can end an alarm or instruct, and is newly
    /// shown under a key that the observer knows to be retired.
    UnauthorizedMessage,
}

const CLAUSE_COUNT: usize = Clause::UnauthorizedMessage as usize + 1;

impl Clause {
    /// Returns the clause's key in reports.
    pub fn get_name(self) -> String {
        format_name(self)
    }

    pub fn get_promise(self) -> Promise {
        match self {
            Self::UnsignedEntry
            | Self::InaccurateEntry
            | Self::ShownUnderRetiredKey
            | Self::KeyChangeNotLearned
            | Self::HopKeyNotAdopted
            | Self::ReplayAccepted => Promise::Authenticity,
            Self::SequenceDecreased
            | Self::SequenceDecreasedAfterRestart
            | Self::WrongAge
            | Self::MaxAgeTooLow => Promise::Monotonicity,
            Self::LateUpdate
            | Self::MissingUpdate
            | Self::UnlistedUnit
            | Self::SilentUnitNotShown => Promise::Delivery,
            Self::ConflictNotMarked
            | Self::MarkNotShown
            | Self::MarkLost
            | Self::HonestKeyMarked => Promise::Accountability,
            Self::LateDuringFlood | Self::MemoryExceeded => Promise::Overload,
            Self::LateMessage
            | Self::LateReceipt
            | Self::MessageNotShown
            | Self::UnsignedMessage
            | Self::UnauthorizedMessage => Promise::Messages,
        }
    }
}

/// Where and when a promise was broken.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Violation {
    pub time: HarnessMicros,
    pub origin: Option<usize>,
    pub observer: usize,
    pub sequence: Option<Slot>,
    pub clause: Clause,
}

/// The result does not depend on the order of additions and merges, so reports are reproducible.
#[derive(Default)]
pub struct Findings {
    checked_counts: [u64; Promise::ALL.len()],
    clauses: [ClauseFindings; CLAUSE_COUNT],
}

#[derive(Default)]
struct ClauseFindings {
    count: u64,
    earliest: Option<(Violation, String)>,
    /// The strata with the lowest hashes, each with its lowest-ranked violation.
    sample: BTreeMap<u64, (Violation, String)>,
}

impl Findings {
    pub fn add_checked(&mut self, promise: Promise, count: u64) {
        self.checked_counts[promise as usize] += count;
    }

    /// Calls `describe` only if the violation is kept as an example.
    pub fn add_violation(&mut self, violation: Violation, describe: impl Fn() -> String) {
        let clause = &mut self.clauses[violation.clause as usize];
        clause.count += 1;
        clause.offer_example(violation, describe);
    }

    pub fn merge(mut self, other: Self) -> Self {
        for promise in Promise::ALL {
            self.add_checked(promise, other.get_checked_count(promise));
        }
        for (clause, other) in self.clauses.iter_mut().zip(other.clauses) {
            clause.count += other.count;
            for (violation, cause) in other.earliest.into_iter().chain(other.sample.into_values()) {
                clause.offer_example(violation, || cause.clone());
            }
        }
        self
    }

    pub fn get_checked_count(&self, promise: Promise) -> u64 {
        self.checked_counts[promise as usize]
    }

    pub fn count_violations(&self, promise: Promise) -> BTreeMap<Clause, u64> {
        let counts = self
            .clauses
            .iter()
            .filter_map(|findings| Some((findings.earliest.as_ref()?.0.clause, findings.count)));
        counts
            .filter(|(clause, _)| clause.get_promise() == promise)
            .collect()
    }

    /// Returns the examples of `promise` with their causes, earliest first.
    pub fn list_examples(&self, promise: Promise) -> Vec<&(Violation, String)> {
        let examples = self
            .clauses
            .iter()
            .flat_map(|findings| findings.earliest.iter().chain(findings.sample.values()));
        let mut examples: Vec<_> = examples
            .filter(|(violation, _)| violation.clause.get_promise() == promise)
            .collect();
        examples.sort();
        examples.dedup();
        examples
    }
}

impl ClauseFindings {
    fn offer_example(&mut self, violation: Violation, describe: impl Fn() -> String) {
        if self
            .earliest
            .as_ref()
            .is_none_or(|(earliest, _)| violation < *earliest)
        {
            self.earliest = Some((violation, describe()));
        }
        // One example for each second and quarter of the origins spreads the sample over both.
        let stratum = hash_pair(
            (violation.time / SECOND) as u64,
            violation.origin.unwrap_or(violation.observer) as u64 % 4,
        );
        if self.sample.len() == SAMPLE_SIZE
            && self
                .sample
                .last_key_value()
                .is_some_and(|(&last, _)| last < stratum)
        {
            return;
        }
        let rank = |violation: &Violation| {
            (
                hash_pair(
                    stratum ^ violation.origin.unwrap_or(0) as u64,
                    violation.observer as u64,
                ),
                *violation,
            )
        };
        if self
            .sample
            .get(&stratum)
            .is_none_or(|(kept, _)| rank(&violation) < rank(kept))
        {
            self.sample.insert(stratum, (violation, describe()));
            if self.sample.len() > SAMPLE_SIZE {
                self.sample.pop_last();
            }
        }
    }
}

fn hash_pair(first: u64, second: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&first.to_le_bytes(), second)
}

/// Returns the name that `report.json` gives to a variant.
pub(crate) fn format_name(variant: impl Serialize) -> String {
    serde_json::json!(variant)
        .as_str()
        .unwrap_or_default()
        .to_owned()
}
