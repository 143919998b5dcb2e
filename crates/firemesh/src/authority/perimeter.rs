//! `firemesh authority perimeter`.

use anyhow::{Context, anyhow};
use firemesh_interop::perimeter::check_replacement;
use firemesh_log::{Authority, Record};
use firemesh_types::Perimeter;

use super::{Issue, Target, report_change};
use crate::perimeter_input::PerimeterInput;

pub(super) fn sign_perimeter(
    target: &Target,
    input: &PerimeterInput,
    is_forced: bool,
) -> anyhow::Result<()> {
    let (file, simplified) = input.load()?;
    target.apply_change(|authority| {
        if !is_forced {
            check_against_current(authority, &simplified.perimeter)
                .with_context(|| input.file.display().to_string())?;
        }
        let record = authority.sign_perimeter(simplified.payload)?;
        Ok(Issue::from_records(vec![record]))
    })?;
    for feature in &file.features {
        report_change(&format!("Signed as burned: {}", feature.describe_shape()));
    }
    let (name, growth_m) = (simplified.perimeter.name, simplified.max_growth_m.ceil());
    let acres = file.compute_burned_area().compute_acres();
    report_change(&format!(
        "The outline of {name:?}, {acres:.0} acres, grew by at most {growth_m} m."
    ));
    Ok(())
}

fn check_against_current(authority: &Authority, new: &Perimeter) -> anyhow::Result<()> {
    for record in authority.build_roster().records {
        if let Record::Perimeter(signed) = record {
            let current = Perimeter::decode(&signed.payload)?;
            check_replacement(&current, new).map_err(|error| {
                anyhow!(
                    "refusing to replace perimeter version {} ({:?}): {error}; \
                     --force replaces it, and clears the alerts of the ground that is left out",
                    signed.version,
                    current.name
                )
            })?;
        }
    }
    Ok(())
}
