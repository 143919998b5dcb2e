//! A unit as the command line names it.

use anyhow::{Context, bail};
use firemesh_log::fold_callsign;
use firemesh_types::UnitId;

/// Returns the value of the unit whose callsign is `name`, in any case, or else whose id is.
/// Callsigns are unique, so every unit can be named even if they are numbers.
pub fn find_unit<'a, T>(
    units: impl Iterator<Item = (UnitId, &'a str, T)>,
    name: &str,
) -> anyhow::Result<T> {
    let folded_name = fold_callsign(name);
    // An earlier release could enrol two callsigns that differ only in the encoding of an accent.
    let ranked_matches = units.filter_map(|(id, callsign, value)| {
        let tests = [
            callsign == name,
            fold_callsign(callsign) == folded_name,
            id.to_string() == name,
        ];
        Some((tests.iter().position(|&is_match| is_match)?, value))
    });
    (ranked_matches.min_by_key(|&(rank, _)| rank))
        .map(|(_, value)| value)
        .with_context(|| format!("no unit has the callsign or id {name:?}"))
}

/// As `find_unit`, with the `names` that command has given. Those are not unique: two posts may have given one,
/// or a unit may have been enrolled later.
pub fn find_named_unit<'a>(
    callsigns: impl Iterator<Item = (UnitId, &'a str, UnitId)>,
    names: impl Iterator<Item = (UnitId, &'a str)>,
    name: &str,
) -> anyhow::Result<UnitId> {
    let (certified, folded_name) = (find_unit(callsigns, name), fold_callsign(name));
    let named = names.filter(|(_, other)| fold_callsign(other) == folded_name);
    let mut ids = Vec::from_iter(
        named
            .map(|(id, _)| id)
            .chain(certified.as_ref().ok().copied()),
    );
    ids.sort();
    ids.dedup();
    match ids[..] {
        [] => certified,
        [id] => Ok(id),
        _ => bail!(
            "{name:?} matches the units with the ids {}; use a callsign or an id that matches only one",
            Vec::from_iter(ids.iter().map(UnitId::to_string)).join(", ")
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_matches_two_units_is_refused() {
        let find_id = |name| {
            let units = (0..)
                .map(UnitId)
                .zip(["Post", "Engine 7", "Engine 8", "Dozer"]);
            let names = (0..)
                .map(UnitId)
                .zip(["3", "Task Force", "task force", "dozer"]);
            find_named_unit(units.map(|(id, callsign)| (id, callsign, id)), names, name).ok()
        };
        let ids = ["3", "Task Force", "Dozer", "Engine 8", "1", "Crew"].map(find_id);
        assert_eq!(
            ids,
            [None, None, Some(3), Some(2), Some(1), None].map(|id| id.map(UnitId))
        );
    }

    #[test]
    fn a_numeric_callsign_takes_precedence_over_an_id() {
        let find_index = |name| {
            let units = (0..).zip(["2", "0", "1", "Alpha"]);
            find_unit(units.map(|(id, callsign)| (UnitId(id), callsign, id)), name).ok()
        };
        let indexes = ["2", "0", "1", "3", "alpha", "4"].map(find_index);
        assert_eq!(indexes, [Some(0), Some(1), Some(2), Some(3), Some(3), None]);
    }
}
