//! Runs of updates with fuzzed content and a valid structure.

use std::collections::BTreeSet;
use std::sync::Arc;

use arbitrary::Arbitrary;
use firemesh_log::{
    Bundle, Certificate, Checkpoint, Extension, HashedUpdate, Link, LinkReport, MAX_RUN_LENGTH,
    MAX_RUN_RECEIPT_COUNT, MAX_UNHEARD_COUNT, Preamble, Run, RunReceipt, Seal, Update, aggsig,
};
use firemesh_types::{DeviceHealth, Fix, ReceiptState, Report, Slot, UnitHealth, UnitId, UnixMs};

use crate::fleet::{FIRST_SLOT, FLEET};

/// The version, the neighbours, the loss and the battery.
type HealthFields = ([u8; 3], Option<u16>, [Option<u8>; 2]);

#[derive(Arbitrary, Debug, Default)]
pub struct RunPlan {
    pub start: RunStart,
    pub first_fix: Option<FixPlan>,
    pub later_fixes: Vec<Option<FixPlan>>,
}

#[derive(Arbitrary, Debug, Default)]
pub enum RunStart {
    #[default]
    Bare,
    Preamble {
        /// The slot count and the digest.
        checkpoint: Option<(u8, [u8; 16])>,
        /// The range codes and the unheard units.
        link_report: Option<([u8; 2], BTreeSet<u8>)>,
        max_used_slot: Option<Slot>,
        /// A byte of the order's id, and whether it is acknowledged.
        receipts: Vec<(u8, bool)>,
        health: Option<HealthFields>,
    },
    /// As in a linked log: the distance to the previous update and its hash, if there is one.
    Linked(Option<(u8, [u8; 16])>),
}

#[derive(Arbitrary, Debug, Default)]
pub struct FixPlan {
    has_fix: bool,
    age_ms: u16,
    coordinates: [i32; 2],
    altitude_hae_m: Option<i16>,
    ground_velocity: Option<[i16; 2]>,
    climb: Option<i16>,
}

/// Returns a bundle with one plan for each unit of the roster, and a seal of zeros.
pub fn build_unsigned_bundle(plans: &[RunPlan]) -> Option<Bundle> {
    let runs = (plans.iter().zip(&FLEET.roster.certificates))
        .map(|(plan, certificate)| plan.build_run(certificate, FIRST_SLOT));
    let seal = Seal::Aggregate(aggsig::Signature([0; 48]));
    Bundle::new(FIRST_SLOT, runs.collect(), seal).ok()
}

impl RunPlan {
    pub fn build_run(&self, certificate: &Arc<Certificate>, head_slot: Slot) -> Run {
        let later_count = self.later_fixes.len().min(MAX_RUN_LENGTH - 1);
        let first_slot = head_slot - later_count as Slot;
        let preamble = self.start.build_preamble();
        let report = build_report(&self.first_fix, first_slot);
        let mut updates = vec![match self.start {
            RunStart::Linked(link) => {
                let previous = link.map(|(distance, hash)| Link {
                    slot: first_slot - 1 - Slot::from(distance),
                    hash,
                });
                let update = Update {
                    slot: first_slot,
                    report,
                    previous,
                };
                HashedUpdate::new(certificate, update)
            }
            _ => HashedUpdate::open_run(certificate, first_slot, report, preamble.as_deref()),
        }];
        for (slot, fix) in (first_slot + 1..=head_slot).zip(&self.later_fixes) {
            let update = Update {
                slot,
                report: build_report(fix, slot),
                previous: updates.last().map(HashedUpdate::to_link),
            };
            updates.push(HashedUpdate::new(certificate, update));
        }
        Run {
            certificate: certificate.clone(),
            updates: updates.into(),
            preamble,
        }
    }
}

impl RunStart {
    fn build_preamble(&self) -> Option<Box<Preamble>> {
        let Self::Preamble {
            checkpoint,
            link_report,
            max_used_slot,
            receipts,
            health,
        } = self
        else {
            return None;
        };
        let checkpoint = checkpoint.map(|(slot_count, digest)| match slot_count % 126 {
            0 => Checkpoint::SEGMENT_START,
            slot_count => Checkpoint { slot_count, digest },
        });
        let link_report = link_report.as_ref().map(|(range_codes, units)| LinkReport {
            range_codes: *range_codes,
            unheard: (units.iter().take(MAX_UNHEARD_COUNT))
                .map(|&unit| UnitId(unit.into()))
                .collect(),
        });
        let receipts = (receipts.iter().take(MAX_RUN_RECEIPT_COUNT)).map(|receipt| RunReceipt {
            order: [receipt.0; 8],
            state: [ReceiptState::Received, ReceiptState::Acknowledged][usize::from(receipt.1)],
        });
        let health = health.map(|(version, neighbour_count, percents)| {
            let [loss_percent, battery_percent] = percents.map(|percent| Some(percent? % 101));
            UnitHealth {
                device: DeviceHealth {
                    version,
                    battery_percent,
                },
                neighbour_count,
                loss_percent,
            }
        });
        Preamble {
            extension: Extension {
                receipts: receipts.collect(),
                health,
            },
            checkpoint,
            link_report,
            max_used_slot: *max_used_slot,
        }
        .into_boxed()
    }
}

fn build_report(plan: &Option<FixPlan>, slot: Slot) -> Report {
    let Some(plan) = plan else {
        return Report::default();
    };
    let fix = Fix {
        time_ms: FLEET.roster.incident.to_start_ms(slot) - UnixMs::from(plan.age_ms),
        latitude: plan.coordinates[0] % 9_000_001,
        longitude: plan.coordinates[1] % 18_000_001,
        altitude_hae_m: plan.altitude_hae_m,
        ground_velocity: plan.ground_velocity,
        climb: plan.climb,
    };
    Report {
        fix: Some(fix),
        has_fix: plan.has_fix,
    }
}
