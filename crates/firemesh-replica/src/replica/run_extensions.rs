//! Takes the receipts and the health reports in verified runs.

use firemesh_log::Run;
use firemesh_types::{FeedEvent, HealthReport, Monotonic, Trust};

use crate::{Output, Replica};

/// Publishes the health report of `run`, if it has one.
pub fn report_health(run: &Run, outputs: &mut Vec<Output>) {
    if let Some(preamble) = &run.preamble
        && let Some(health) = preamble.extension.health
    {
        let mut link_report = preamble.link_report.clone().unwrap_or_default();
        if link_report.is_inverted(run.certificate.key.unit) {
            link_report.unheard.clear();
        }
        let report = HealthReport {
            key: run.certificate.key,
            sequence: run.updates[0].slot(),
            health,
            net: run.certificate.net.clone(),
            range_codes: link_report.range_codes,
            unheard: link_report.unheard,
        };
        outputs.push(Output::Feed(FeedEvent::HealthReported(Box::new(report))));
    }
}

impl Replica {
    /// `run` is under its unit's current key.
    pub(super) fn observe_extension(
        &mut self,
        now: Monotonic,
        run: &Run,
        is_outdated: bool,
        outputs: &mut Vec<Output>,
    ) {
        let Some(preamble) = &run.preamble else {
            return;
        };
        let (key, extension) = (run.certificate.key, &preamble.extension);
        if !is_outdated {
            report_health(run, outputs);
        }
        for receipt in &extension.receipts {
            if self.directory.get_known_trust(key) == Trust::Trusted {
                (self.messages).observe_run_receipt(
                    now,
                    self.get_own_key().unit,
                    key.unit,
                    *receipt,
                );
            }
        }
    }
}
