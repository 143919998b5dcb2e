//! A unit as the command line names it.

use anyhow::bail;
use firemesh_log::fold_callsign;
use firemesh_types::UnitId;

/// Returns the value of the one unit whose id is `name`, or whose callsign is, in any case.
pub fn find_unit<'a, T>(
    units: impl Iterator<Item = (UnitId, &'a str, T)>,
    name: &str,
) -> anyhow::Result<T> {
    let folded_name = fold_callsign(name);
    let mut matches = units.filter(|(id, callsign, _)| {
        fold_callsign(callsign) == folded_name || id.to_string() == name
    });
    match (matches.next(), matches.next()) {
        (Some((.., value)), None) => Ok(value),
        (Some((first, ..)), Some((second, ..))) => bail!(
            "{name:?} matches the units with ids {first} and {second}; give the other of callsign and id"
        ),
        (None, _) => bail!("no unit has the callsign or id {name:?}"),
    }
}
