//! Finds the runs that the honest protocol signs, and makes false ones.

use std::sync::Arc;

use firemesh_log::{Bundle, Certificate, HashedUpdate, Identity, Preamble, Run, Scheme, Update};
use firemesh_proto::Output;
use firemesh_types::{Report, Slot};

use super::frames::{decode_broadcast, decode_item, decode_uplink, get_frame, peek_item};
use crate::rogue::behavior::{Context, displace_report};

#[derive(Default)]
pub struct OwnRuns {
    newest_slot: Slot,
}

impl OwnRuns {
    /// Returns the own run in `output`, if no earlier frame has carried it or a later one.
    pub fn find_new_run(&mut self, context: &Context, output: &Output) -> Option<Run> {
        let (frame, key) = (get_frame(output)?, context.boot.identity.certificate.key);
        let bundle = decode_uplink(context, frame).or_else(|| {
            let is_new = |item: &&[u8]| {
                peek_item(item)
                    .is_some_and(|(slot, keys)| slot > self.newest_slot && keys.contains(&key))
            };
            let (broadcast, _) = decode_broadcast(context, frame)?;
            decode_item(context, broadcast.items.into_iter().rfind(is_new)?)
        })?;
        let run = bundle
            .find_run(key)
            .filter(|_| bundle.slot() > self.newest_slot)?;
        self.newest_slot = bundle.slot();
        Some(run.clone())
    }
}

/// Returns a self-contained run of `reports`, which is not empty.
pub fn build_run(
    certificate: &Arc<Certificate>,
    first_slot: Slot,
    reports: impl IntoIterator<Item = Report>,
    preamble: Option<Box<Preamble>>,
) -> Run {
    let mut previous = None;
    let updates = (first_slot..).zip(reports).map(|(slot, report)| {
        let update = match previous {
            None => HashedUpdate::open_run(certificate, slot, report, preamble.as_deref()),
            Some(_) => HashedUpdate::new(
                certificate,
                Update {
                    slot,
                    report,
                    previous,
                },
            ),
        };
        previous = Some(update.to_link());
        update
    });
    Run {
        certificate: certificate.clone(),
        updates: updates.collect(),
        preamble,
    }
}

pub fn list_reports(run: &Run) -> impl Iterator<Item = Report> {
    run.updates.iter().map(|update| update.update().report)
}

/// Returns `run` with false positions and `preamble`. Without a fix, it claims the opposite of `has_fix`.
pub fn displace_run(run: &Run, preamble: Option<Box<Preamble>>) -> Run {
    let reports = list_reports(run).map(|report| {
        displace_report(report).unwrap_or(Report {
            has_fix: !report.has_fix,
            ..report
        })
    });
    build_run(&run.certificate, run.updates[0].slot(), reports, preamble)
}

/// Returns `run` under the signature of `signer`, who need not be its origin.
pub fn sign_run(signer: &Identity, run: Run) -> Bundle {
    let (slot, seal) = (
        run.head().slot(),
        signer.sign_update(Scheme::Aggregate, run.head()),
    );
    Bundle::new(slot, vec![run], seal).expect("the run is a chain that ends in its slot")
}

/// Signs a run that the honest log does not have, and tells the checker.
pub fn sign_false_run(context: &mut Context, run: Run) -> Bundle {
    run.updates
        .iter()
        .for_each(|update| context.report_update(update));
    sign_run(&context.boot.identity, run)
}
