//! A unit as the command line names it.

use anyhow::Context;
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

#[cfg(test)]
mod tests {
    use super::*;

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
