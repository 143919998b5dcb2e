//! A bundle as it travels: one slot, one seal, and a run for each member.

use std::sync::Arc;

use firemesh_log::{Bundle, Certificate, HashedUpdate, MAX_BUNDLE_MEMBERS, Run, Scheme, Seal};
use firemesh_types::{KeyId, Slot, UnitId};

use super::run::WireRun;
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};

const RECENT_SLOT_BITS: u32 = 7;
const FULL_SLOT_BITS: u32 = 44;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WireBundle {
    pub slot: Slot,
    pub signature: Seal,
    /// By increasing unit.
    pub members: Vec<(UnitId, WireRun)>,
}

/// Where implicit runs find their predecessors, and explicit runs their keys.
pub trait Resolver {
    fn get_base(&self, unit: UnitId, slot: Slot) -> Option<(&Arc<Certificate>, &HashedUpdate)>;
    fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>>;
}

#[derive(Debug, PartialEq, Eq)]
pub enum ResolveError {
    /// `bases` lists each missing predecessor.
    Missing {
        bases: Vec<(UnitId, Slot)>,
        keys: Vec<KeyId>,
    },
    Invalid,
}

impl WireBundle {
    /// Returns each member with the number of its updates.
    pub fn list_members(&self) -> Arc<[(UnitId, u8)]> {
        self.members
            .iter()
            .map(|(unit, run)| {
                (
                    *unit,
                    (run.steps.len() + usize::from(run.start.is_some())) as u8,
                )
            })
            .collect()
    }

    pub fn is_self_contained(&self) -> bool {
        self.members.iter().all(|(_, run)| run.start.is_some())
    }

    /// Returns a member's certificate and predecessor. The error names the key if that is what is missing.
    pub fn find_source<'a>(
        &self,
        resolver: &'a impl Resolver,
        unit: UnitId,
        run: &WireRun,
    ) -> Result<(&'a Arc<Certificate>, Option<&'a HashedUpdate>), Option<KeyId>> {
        if let Some(start) = &run.start {
            let key = KeyId {
                unit,
                epoch: start.key_epoch,
            };
            return Ok((resolver.get_certificate(key).ok_or(key)?, None));
        }
        // A reader that holds the signed update itself can do without the run.
        let found = resolver
            .get_base(unit, run.get_base_slot(self.slot))
            .or_else(|| resolver.get_base(unit, self.slot));
        found
            .map(|(certificate, base)| (certificate, Some(base)))
            .ok_or(None)
    }

    pub fn resolve(&self, resolver: &impl Resolver) -> Result<Bundle, ResolveError> {
        let (mut bases, mut keys) = (Vec::new(), Vec::new());
        let mut sources = Vec::with_capacity(self.members.len());
        for (unit, run) in &self.members {
            match self.find_source(resolver, *unit, run) {
                Ok(source) => sources.push(source),
                Err(Some(key)) => keys.push(key),
                Err(None) => bases.push((*unit, run.get_base_slot(self.slot))),
            }
        }
        if sources.len() < self.members.len() {
            return Err(ResolveError::Missing { bases, keys });
        }
        let mut runs = Vec::with_capacity(sources.len());
        for ((_, run), (certificate, base)) in self.members.iter().zip(sources) {
            runs.push(match base.filter(|held| held.slot() == self.slot) {
                Some(held) => Run {
                    certificate: certificate.clone(),
                    updates: [*held].into_iter().collect(),
                    preamble: None,
                },
                None => run
                    .resolve(self.slot, certificate, base)
                    .ok_or(ResolveError::Invalid)?,
            });
        }
        Bundle::new(self.slot, runs, self.signature.clone()).map_err(|_| ResolveError::Invalid)
    }

    /// A reader whose `current_slot` is within 32 slots of the writer's gets the same bundle.
    pub fn write(&self, writer: &mut BitWriter, current_slot: Slot) {
        if !matches!(self.signature, Seal::Aggregate(_)) {
            writer.write_bits(8, self.members.len() as u64);
        }
        writer.write_bytes(self.signature.as_bytes());
        let is_recent = self.slot.abs_diff(current_slot) < 1 << (RECENT_SLOT_BITS - 2);
        writer.write_flag(is_recent);
        writer.write_bits(
            if is_recent {
                RECENT_SLOT_BITS
            } else {
                FULL_SLOT_BITS
            },
            self.slot,
        );
        let count_runs = |length| {
            self.members
                .iter()
                .filter(|(_, run)| run.steps.len() == length)
                .count()
        };
        let usual_length = (1..=4)
            .max_by_key(|length| count_runs(*length))
            .unwrap_or(1);
        writer.write_bits(2, usual_length as u64 - 1);
        writer.write_units(
            &self
                .members
                .iter()
                .map(|(unit, _)| *unit)
                .collect::<Vec<_>>(),
        );
        let mut reference = None;
        for (_, run) in &self.members {
            run.write_member(writer, usual_length, reference);
            reference = run.get_reference().or(reference);
        }
    }

    /// Only the seals of `scheme` parse.
    pub fn read(reader: &mut BitReader, current_slot: Slot, scheme: Scheme) -> Option<Self> {
        let sealed_count = match scheme {
            Scheme::Aggregate => 1,
            Scheme::Ed25519 | Scheme::HalfAggregate => reader.read_bits(8)? as usize,
        };
        let signature =
            Seal::from_bytes(&reader.read_bytes(scheme.get_seal_length(sealed_count))?)?;
        let slot = if reader.read_flag()? {
            expand_truncated(
                reader.read_bits(RECENT_SLOT_BITS)?,
                RECENT_SLOT_BITS,
                current_slot,
            )
        } else {
            reader.read_bits(FULL_SLOT_BITS)?
        };
        let usual_length = reader.read_bits(2)? as usize + 1;
        let units = reader
            .read_units()
            .filter(|units| (1..=MAX_BUNDLE_MEMBERS).contains(&units.len()))?;
        let (mut members, mut reference) = (Vec::with_capacity(units.len()), None);
        for unit in units {
            let run = WireRun::read_member(reader, usual_length, reference)?;
            reference = run.get_reference().or(reference);
            members.push((unit, run));
        }
        Some(Self {
            slot,
            signature,
            members,
        })
    }
}
