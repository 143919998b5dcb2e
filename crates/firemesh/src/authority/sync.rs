//! `firemesh authority sync`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use firemesh_log::{Authority, MergeReport, Record, decode_record_file};
use firemesh_types::UnitId;
use jiff::Timestamp;

use super::{Issue, Target, choose_hop_key_time, generate_seed, print_hop_key_time, report_change};
use crate::remote::NodeClient;

/// Reads the node's records from `file` if there is one, and otherwise from its API.
pub(super) fn sync_authority(
    target: &Target,
    file: Option<&Path>,
    client: &NodeClient,
    at: Option<Timestamp>,
) -> anyhow::Result<()> {
    let bytes = match file {
        Some(path) => {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?
        }
        None => client.get("/v1/records")?,
    };
    let (mut lines, mut hop_key_time) = (Vec::new(), None);
    target.apply_change(|authority| {
        let records = decode_record_file(&bytes, authority.incident())
            .context("cannot verify the node's records under this authority")?;
        let revoked_keys = (authority
            .iter_certificates()
            .map(|certificate| certificate.key))
        .filter(|key| authority.is_revoked(*key));
        let revoked_units = revoked_keys.map(|key| key.unit).collect();
        let activation_time = choose_hop_key_time(at);
        let report = authority.merge_records(
            &records,
            activation_time.as_millisecond(),
            &generate_seed()?,
        )?;
        lines = describe_merge(authority, &report, &revoked_units);
        hop_key_time = (!report.issued_records.is_empty()).then_some(activation_time);
        Ok(Issue::from_records(report.issued_records))
    })?;
    lines.iter().for_each(|line| report_change(line));
    match hop_key_time {
        Some(activation_time) => print_hop_key_time(activation_time),
        None => report_change(
            "The authority has every record of the node, and the mesh needs no new hop key.",
        ),
    }
    Ok(())
}

/// `revoked_units` are those of the authority before the merge.
fn describe_merge(
    authority: &Authority,
    report: &MergeReport,
    revoked_units: &BTreeSet<UnitId>,
) -> Vec<String> {
    let (mut lines, mut changed_units) = (Vec::new(), BTreeSet::new());
    for record in &report.learned_records {
        match record {
            Record::Certificate(certificate) => _ = changed_units.insert(certificate.key.unit),
            Record::Revocation(revocation) => _ = changed_units.insert(revocation.key.unit),
            Record::Perimeter(perimeter) => {
                lines.push(format!("Learned perimeter version {}.", perimeter.version));
            }
            Record::HopKey(_) => {}
        }
    }
    for certificate in authority.iter_certificates() {
        let (key, callsign) = (certificate.key, &certificate.callsign);
        if changed_units.contains(&key.unit) {
            let status = match authority.is_revoked(key) {
                true => "revoked",
                false if revoked_units.contains(&key.unit) => {
                    "active; this copy had revoked another key, so revoke it again if the device is lost"
                }
                false => "active",
            };
            let (unit, epoch) = (key.unit, key.epoch);
            lines.push(format!(
                "Learned unit {unit}, {callsign:?}, with key epoch {epoch}: {status}."
            ));
        }
        if let Some(first_unit) = authority
            .find_unit(callsign)
            .filter(|unit| *unit != key.unit)
        {
            lines.push(format!(
                "Units {first_unit} and {0} are both {callsign:?}; `revoke '#{0}'` withdraws the second.",
                key.unit
            ));
        }
    }
    lines.extend(report.discarded_records.iter().filter_map(|record| match record {
        Record::Certificate(certificate) => Some(format!(
            "Discarded key {} of unit {}, for {:?}, because the mesh has another. Delete that \
             identity.key, and repeat its `enroll` or `rotate`.",
            certificate.key.epoch, certificate.key.unit, certificate.callsign
        )),
        Record::Perimeter(perimeter) => Some(format!(
            "Discarded perimeter version {}, because the mesh has another. Sign its file again.",
            perimeter.version
        )),
        _ => None,
    }));
    lines
}
