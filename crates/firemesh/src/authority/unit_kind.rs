//! The names that resource lists give to kinds of units.

use firemesh_types::UnitKind;

/// People on the ground, on foot or in a vehicle.
const CREW_WORDS: &str = "ambulance bulldozer chief crew dozer engine excavator firefighter ground \
    handcrew helitack hotshot ihc lookout medic module overhead patrol safety smokejumper squad \
    supervisor team tender tractor";
const DRONE_WORDS: &str = "drone quadcopter rpa rpas suas uas uav";
/// These fit either kind, or only qualify another word.
const QUALIFIER_WORDS: &str =
    "brush fire hand i ia ii iii iv officer plow strike truck type water wildland";

/// Reads names such as "Type 3 Engine". Returns `None` for a name with an unknown word or with words
/// of both kinds, such as "UAS module": a wrong kind would cost the unit its alerts.
pub fn parse_kind(text: &str) -> Option<UnitKind> {
    let text = text.to_lowercase();
    let mut kind = None;
    for word in text.split(|character: char| !character.is_alphanumeric()) {
        let is_in = |list: &str| {
            (list.split(' ')).any(|known| word == known || word.strip_suffix('s') == Some(known))
        };
        let is_number = (word.trim_start_matches('t').bytes()).all(|byte| byte.is_ascii_digit());
        let word_kind = if is_in(CREW_WORDS) {
            UnitKind::Crew
        } else if is_in(DRONE_WORDS) {
            UnitKind::Drone
        } else if is_number || is_in(QUALIFIER_WORDS) {
            continue;
        } else {
            return None;
        };
        if *kind.get_or_insert(word_kind) != word_kind {
            return None;
        }
    }
    kind
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_names_give_their_kind_and_ambiguous_ones_none() {
        let crews = [
            "CREW",
            "Type 3 Engine",
            "Engine (T6)",
            "Hotshots",
            "Water Tender",
            "Hand crew, Type 2 IA",
        ];
        let drones = ["Drone", "sUAS", "UAS Type 3", "UAV"];
        let refused = [
            "",
            "3",
            "Helicopter",
            "Helicopter crew",
            "UAS Module",
            "Drone pilot",
        ];
        for (names, expected) in [
            (&crews[..], Some(UnitKind::Crew)),
            (&drones, Some(UnitKind::Drone)),
            (&refused, None),
        ] {
            for name in names {
                assert_eq!(parse_kind(name), expected, "{name:?}");
            }
        }
    }
}
