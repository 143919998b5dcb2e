//! `firemesh authority enroll`.

use std::path::Path;

use anyhow::{bail, ensure};
use firemesh_log::{Authority, check_assignment, check_callsign};

use super::node_configs::NodeConfigs;
use super::unit_list::{RowError, UnitRow, read_unit_list};
use super::{Issue, Target, generate_seed, get_kind_name, report_change};

/// Enrols the rows that are new. Any faulty row refuses the file, with the faults of all rows.
pub(super) fn enroll_units(
    target: &Target,
    unit_list: &Path,
    configs: NodeConfigs,
) -> anyhow::Result<()> {
    let (name, rows) = (unit_list.display(), read_unit_list(unit_list)?);
    let (mut active_callsigns, mut revoked_callsigns) = (Vec::new(), Vec::new());
    let (mut command_callsigns, mut differing_callsigns) = (Vec::new(), Vec::new());
    target.apply_change(|authority| {
        let (mut new_units, mut errors) = (Vec::new(), Vec::new());
        for row in rows {
            match row.and_then(|unit| Ok((find_enrolment(authority, &unit)?, unit.description))) {
                Ok((Enrolment::New, unit)) => {
                    command_callsigns.extend(unit.role.map(|_| unit.callsign.clone()));
                    new_units.push((unit, generate_seed()?));
                }
                Ok((Enrolment::Active, unit)) => active_callsigns.push(unit.callsign),
                Ok((Enrolment::WithoutRole, unit)) => differing_callsigns.push(unit.callsign),
                Ok((Enrolment::Revoked, unit)) => revoked_callsigns.push(unit.callsign),
                Err(RowError { line, cause }) => errors.push(format!("\n  {name}:{line}: {cause}")),
            }
        }
        if !errors.is_empty() {
            let (count, errors) = (errors.len(), errors.concat());
            bail!("no unit was enrolled; rows to correct: {count}{errors}");
        }
        ensure!(
            !new_units.is_empty(),
            "every callsign of {name} is already enrolled; `firemesh authority rotate` issues new keys, and its --role grants a role"
        );
        Issue::from_identities(authority.enroll_units(new_units)?, configs)
    })?;
    for (description, callsigns) in [
        ("Given the command role", command_callsigns),
        (
            "Already enrolled without the command role, until `rotate --role command` grants it",
            differing_callsigns,
        ),
        ("Already enrolled, and given no keys", active_callsigns),
        (
            "Still revoked, until `rotate` readmits them",
            revoked_callsigns,
        ),
    ] {
        if !callsigns.is_empty() {
            let (count, list) = (callsigns.len(), callsigns.join(", "));
            report_change(&format!("{description} ({count}): {list}"));
        }
    }
    Ok(())
}

enum Enrolment {
    New,
    Active,
    /// Active, but the row has a role that the certificate lacks.
    WithoutRole,
    Revoked,
}

fn find_enrolment(authority: &Authority, row: &UnitRow) -> Result<Enrolment, RowError> {
    let unit = &row.description;
    let make_error = |cause| RowError {
        line: row.line,
        cause,
    };
    check_callsign(&unit.callsign).map_err(|error| make_error(error.to_string()))?;
    let id = authority.find_unit(&unit.callsign);
    match id.and_then(|id| authority.get_certificate(id).ok()) {
        None => (check_assignment(unit).map(|()| Enrolment::New))
            .map_err(|error| make_error(error.to_string())),
        Some(certificate) if certificate.kind != unit.kind => Err(make_error(format!(
            "callsign {:?} is already used by unit {}, a {}; a {} needs another callsign",
            unit.callsign,
            certificate.key.unit,
            get_kind_name(certificate.kind),
            get_kind_name(unit.kind),
        ))),
        Some(certificate) if authority.is_revoked(certificate.key) => Ok(Enrolment::Revoked),
        Some(certificate) if unit.role.is_some() && certificate.role != unit.role => {
            Ok(Enrolment::WithoutRole)
        }
        Some(_) => Ok(Enrolment::Active),
    }
}
