//! `firemesh authority enroll`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{bail, ensure};
use firemesh_log::{Authority, Certificate, check_assignment, check_callsign};

use super::node_configs::NodeConfigs;
use super::unit_list::{RowError, UnitRow, read_unit_list};
use super::{Issue, Target, generate_seed, get_kind_name, report_change};

const CHANGED_DESCRIPTION: &str = "Already enrolled with other values, and left unchanged";

/// Enrols the rows that are new. Any faulty row refuses the file, with the faults of all rows.
pub(super) fn enroll_units(
    target: &Target,
    unit_list: &Path,
    configs: NodeConfigs,
) -> anyhow::Result<()> {
    let (name, rows) = (unit_list.display(), read_unit_list(unit_list)?);
    let (mut active_callsigns, mut revoked_callsigns) = (Vec::new(), Vec::new());
    let (mut command_callsigns, mut differing_callsigns) = (Vec::new(), Vec::new());
    let ignored_roles = rows
        .iter()
        .flatten()
        .filter_map(|row| row.ignored_role.as_ref());
    let ignored_roles = BTreeSet::from_iter(ignored_roles.map(|role| format!("{role:?}")));
    target.apply_change(|authority| {
        let (mut new_units, mut errors) = (Vec::new(), Vec::new());
        for row in rows {
            match row.and_then(|unit| Ok((find_enrolment(authority, &unit)?, unit.description))) {
                Ok((Enrolment::New, unit)) => {
                    command_callsigns.extend(unit.role.map(|_| unit.callsign.clone()));
                    new_units.push((unit, generate_seed()?));
                }
                Ok((Enrolment::Active, unit)) => active_callsigns.push(unit.callsign),
                Ok((Enrolment::Changed(changes), unit)) => differing_callsigns.push(format!("{} ({changes})", unit.callsign)),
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
            "every callsign of {name} is already enrolled; `firemesh authority rotate` issues new keys, and its --role grants a role{}",
            format_list(CHANGED_DESCRIPTION, &differing_callsigns).map_or(String::new(), |line| format!("\n{line}"))
        );
        Issue::from_identities(authority.enroll_units(new_units)?, configs)
    })?;
    for (description, callsigns) in [
        ("Given the command role", command_callsigns),
        (
            "Roles that grant nothing, because they are not `command`",
            Vec::from_iter(ignored_roles),
        ),
        (CHANGED_DESCRIPTION, differing_callsigns),
        ("Already enrolled, and given no keys", active_callsigns),
        (
            "Still revoked, until `rotate` readmits them",
            revoked_callsigns,
        ),
    ] {
        if let Some(line) = format_list(description, &callsigns) {
            report_change(&line);
        }
    }
    Ok(())
}

fn format_list(description: &str, items: &[String]) -> Option<String> {
    (!items.is_empty()).then(|| format!("{description} ({}): {}", items.len(), items.join(", ")))
}

/// Returns each certified value that the row contradicts, with the command that changes it.
fn list_changes(row: &UnitRow, certificate: &Certificate) -> Vec<String> {
    let (unit, mut changes) = (&row.description, Vec::new());
    if row.columns.role.is_some() && unit.role != certificate.role {
        changes.push(match unit.role {
            Some(_) => "is without the command role until `rotate --role command`".to_owned(),
            None => "keeps the command role until `rotate --role none`".to_owned(),
        });
    }
    for (command, name, column, listed, certified) in [
        (
            "assign",
            "division",
            row.columns.division,
            &unit.division,
            &certificate.division,
        ),
        (
            "rotate",
            "net",
            row.columns.net,
            &unit.net,
            &certificate.net,
        ),
    ] {
        if column.is_some() && listed != certified {
            let [listed, certified] =
                [listed, certified].map(|value| value.as_deref().unwrap_or(""));
            changes.push(format!(
                "keeps the {name} {certified:?} until `{command} --{name} {listed:?}`"
            ));
        }
    }
    changes
}

enum Enrolment {
    New,
    Active,
    /// Active, but the row differs from the certificate as the text says.
    Changed(String),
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
        Some(certificate) => Ok(match list_changes(row, certificate) {
            changes if changes.is_empty() => Enrolment::Active,
            changes => Enrolment::Changed(changes.join("; ")),
        }),
    }
}
