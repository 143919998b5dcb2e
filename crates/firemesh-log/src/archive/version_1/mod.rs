//! Reads version 1 of the history segments and of the silent heads, which releases up to 0.2.0 wrote.
//!
//! A file is its version and then byte-aligned bundles, in which a run may continue an update of an
//! earlier bundle. `journal/aggregate-protocol.md` describes the encoding bit by bit.

mod relative_start;
mod run;

use std::collections::HashMap;

use firemesh_types::{KeyId, Slot, UnitId};

use self::run::EncodedRun;
use crate::bits::BitReader;
use crate::{Bundle, HashedUpdate, MAX_BUNDLE_MEMBERS, Resolve, Run, Scheme, Seal};

pub const FILE_VERSION: u8 = 1;
/// The version of a file whose seals are half-aggregates.
const HALF_AGGREGATE_FILE_VERSION: u8 = 0x81;
/// Those releases removed a segment at this age.
pub const RETENTION_MS: u64 = 31 * 60 * 1000;
const SEGMENT_MS: u64 = 10_000;
/// Those releases removed no segment while they had at most this many.
pub const MIN_SEGMENT_COUNT: usize = (RETENTION_MS / SEGMENT_MS) as usize;
const SLOT_BITS: u32 = 44;

/// The updates of a file's earlier bundles.
type DecodedUpdates = HashMap<(UnitId, Slot), HashedUpdate>;

/// Returns the unverified bundles of `file`, and `None` for each unreadable part.
pub fn decode_segment(file: &[u8], resolve: impl Resolve) -> Vec<Option<Bundle>> {
    let (scheme, mut remainder) = match file {
        [] => return Vec::new(),
        [FILE_VERSION, remainder @ ..] => (Scheme::Aggregate, remainder),
        [HALF_AGGREGATE_FILE_VERSION, remainder @ ..] => (Scheme::HalfAggregate, remainder),
        _ => return vec![None],
    };
    let mut decoded_updates = DecodedUpdates::new();
    let mut bundles = Vec::new();
    while !remainder.is_empty() {
        let mut reader = BitReader::new(remainder);
        let Some(encoded) = EncodedBundle::read(&mut reader, scheme) else {
            bundles.push(None);
            break;
        };
        remainder = reader.into_remainder();
        let bundle = encoded.resolve(&decoded_updates, &resolve);
        let updates = (bundle.iter().flat_map(Bundle::runs)).flat_map(|run| &run.updates);
        decoded_updates.extend(updates.map(|update| ((update.key().unit, update.slot()), *update)));
        bundles.push(bundle);
    }
    bundles
}

struct EncodedBundle {
    slot: Slot,
    seal: Seal,
    runs: Vec<(UnitId, EncodedRun)>,
}

impl EncodedBundle {
    fn read(reader: &mut BitReader, scheme: Scheme) -> Option<Self> {
        let sealed_count = match scheme {
            Scheme::Aggregate => 1,
            Scheme::Ed25519 | Scheme::HalfAggregate => reader.read_bits(8)? as usize,
        };
        let seal = Seal::from_bytes(&reader.read_bytes(scheme.get_seal_length(sealed_count))?)?;
        // Only frames truncated the slot.
        let is_slot_truncated = reader.read_flag()?;
        let slot = reader.read_bits(SLOT_BITS).filter(|_| !is_slot_truncated)?;
        let usual_length = reader.read_bits(2)? as usize + 1;
        let units = (reader.read_units())
            .filter(|units| (1..=MAX_BUNDLE_MEMBERS).contains(&units.len()))?;
        let (mut runs, mut reference) = (Vec::with_capacity(units.len()), None);
        for unit in units {
            let run = EncodedRun::read(reader, usual_length, reference)?;
            reference = run.get_reference().or(reference);
            runs.push((unit, run));
        }
        Some(Self { slot, seal, runs })
    }

    fn resolve(self, decoded_updates: &DecodedUpdates, resolve: impl Resolve) -> Option<Bundle> {
        let resolve_run = |&(unit, ref run): &(UnitId, EncodedRun)| {
            if let Some(start) = &run.start {
                let epoch = start.key_epoch;
                return run.resolve(self.slot, &resolve(KeyId { unit, epoch })?, None);
            }
            // The signed update itself can replace a run whose base is missing.
            let base = (decoded_updates.get(&(unit, run.get_base_slot(self.slot))))
                .or_else(|| decoded_updates.get(&(unit, self.slot)))?;
            let certificate = resolve(base.key())?;
            if base.slot() != self.slot {
                return run.resolve(self.slot, &certificate, Some(base));
            }
            Some(Run {
                certificate,
                updates: [*base].into_iter().collect(),
                preamble: None,
            })
        };
        let runs = self.runs.iter().map(resolve_run).collect::<Option<_>>()?;
        Bundle::new(self.slot, runs, self.seal).ok()
    }
}
