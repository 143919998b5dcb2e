//! `firemesh authority sync`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use firemesh_log::{Authority, MergeReport, Record, decode_record_file};
use firemesh_types::{KeyId, UnitId};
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
    let (mut lines, mut hop_key_time, mut is_mesh_current) = (Vec::new(), None, false);
    target.apply_change(|authority| {
        let records = decode_record_file(&bytes, authority.incident())
            .context("cannot verify the node's records under this authority")?;
        let revoked_keys = (authority
            .iter_certificates()
            .map(|certificate| certificate.key))
        .filter(|key| authority.is_revoked(*key));
        let revoked_units = revoked_keys.map(|key| key.unit).collect();
        let own_unit_count = authority.iter_certificates().count();
        let activation_time = choose_hop_key_time(at);
        let report = authority.merge_records(
            &records,
            activation_time.as_millisecond(),
            &generate_seed()?,
        )?;
        lines = describe_merge(authority, &report, &revoked_units);
        lines.extend(describe_outdated_rosters(
            authority,
            &report,
            own_unit_count,
        ));
        lines.extend(describe_missing_records(authority, &report));
        hop_key_time = report.has_new_hop_key.then_some(activation_time);
        is_mesh_current = report.issued_records.is_empty();
        Ok(Issue::from_records(report.issued_records))
    })?;
    lines.iter().for_each(|line| report_change(line));
    match hop_key_time {
        Some(activation_time) => print_hop_key_time(activation_time),
        None if is_mesh_current => report_change(
            "The authority has every record of the node, and the mesh needs no new hop key.",
        ),
        None => {
            report_change("The node lacks changes of this authority until that file is submitted.")
        }
    }
    Ok(())
}

fn describe_missing_records(authority: &Authority, report: &MergeReport) -> Vec<String> {
    let lines = report.issued_records.iter().filter_map(|record| {
        let (change, unit) = match record {
            Record::Certificate(certificate) if certificate.key.epoch == 0 => {
                ("enrolment", certificate.key.unit)
            }
            Record::Certificate(certificate) => ("rotation", certificate.key.unit),
            Record::Revocation(revocation) => ("revocation", revocation.key.unit),
            Record::HopKey(_) | Record::Perimeter(_) => return None,
        };
        let callsign = &authority.get_certificate(unit).ok()?.callsign;
        Some(format!(
            "The node lacks the {change} of unit {unit}, {callsign:?}."
        ))
    });
    let perimeter = (report.missing_perimeter_version).map(|version| {
        format!("The node lacks perimeter version {version}. If it is to apply, submit it, or sign its file again.")
    });
    lines.chain(perimeter).collect()
}

/// A node believes its roster, so one with a discarded key never shows the unit that has that id.
/// `own_unit_count` is that of the authority before the merge.
fn describe_outdated_rosters(
    authority: &Authority,
    report: &MergeReport,
    own_unit_count: usize,
) -> Option<String> {
    let keys = report
        .discarded_records
        .iter()
        .filter_map(|record| match record {
            Record::Certificate(certificate) => Some(certificate.key),
            _ => None,
        });
    let keys = BTreeSet::from_iter(keys);
    let first_unit = keys.iter().find(|key| key.epoch == 0).map(|key| key.unit);
    let later_units = (authority.iter_certificates().take(own_unit_count)).filter(|certificate| {
        let key = certificate.key;
        first_unit.is_some_and(|unit| unit < key.unit) && !keys.contains(&KeyId { epoch: 0, ..key })
    });
    let names =
        String::from_iter(later_units.map(|certificate| format!(" {:?}", certificate.callsign)));
    (!keys.is_empty()).then(|| {
        format!(
            "Each roster.bin that this copy issued with or after a discarded key hides the mesh's unit of that id. \
             Install the roster.bin from beside the new records.bin on each device that has one, and restart it.{}{names}",
            if names.is_empty() { "" } else { " These include:" }
        )
    })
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
