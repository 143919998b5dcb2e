//! The names that resource lists give to kinds of units: those of the NWCG resource types and
//! position catalogue, their codes, and everyday ones.

use std::collections::HashMap;
use std::sync::LazyLock;

use firemesh_types::UnitKind;

/// Ground vehicles and job titles. An unknown word may qualify them. `parse_kind` knows the aircraft with such a word.
const GROUND_WORDS: &str = "advisor ambulance analyst apparatus archaeologist archeologist atv \
    backhoe biologist boss buggy bulldozer buncher bus captain chief chipper \
    coordinator director dispatcher dozer driver emt engine excavator faller feller firefighter \
    forwarder grader handcrew harvester hotshot ihc investigator ladder leader loader lowboy \
    manager masticator mechanic medic meteorologist officer paramedic pickup plow pumper quint \
    representative rig sawyer skidder skidgine snowcat specialist superintendent supervisor suv \
    swamper technician tender tractor truck utv van";
/// People and ground resources, unless an unknown word is an aircraft, as in "Skycrane crew".
const CREW_WORDS: &str = "crew crewmember enforcement equipment force ground helitack liaison \
    lookout module monitor observer operator overhead patrol person personnel rappeller safety \
    sheriff shot smokejumper squad sup supt taskforce team vehicle";
/// Without their type numbers, as in ENG6, HC2I and FFT1.
const CREW_CODES: &str = "aemf aemt arep bc crep crwb divs doz dozb dzr empf emtb emtf emtp eng engb \
    exca fal fban felb femo fft firb fobs hc hcia hci heqb hsc ic icc ict imet invf ltan medl opbd ops osc \
    oscc pio piof read reaf rems rxb sitl smkj sof sofc sofr stam stcr stdz sten steq stps tfld wfm wt wts \
    wtt";
const DRONE_WORDS: &str = "anafi autel dji drone freefly hexacopter matrice mavic multicopter \
    multirotor octocopter quadcopter rpa rpas skydio suas uas uav uncrewed unmanned";
/// Crewed aircraft, unless a drone word says otherwise.
const CREWED_WORDS: &str = "aircraft airplane airtanker asm astar beechcraft blackhawk cessna \
    chinook fireboss firehawk hel helicopter helitanker helo huey lat leadplane scooper seat \
    sikorsky skycrane vlat";
/// Alone, these may be a crewed aircraft, a drone or something on the ground.
const AIRCRAFT_WORDS: &str = "aerial aero air airbus amphibian atgs aviation bell careflight \
    copter fixed flight heli hlco jet lifeflight multi multiengine otter piston plane rotary rotor \
    rotorcraft rotorwing ship tanker turbine turboprop twin vtol wing";
/// These fit either kind, or only qualify another word.
const QUALIFIER_WORDS: &str = "a advanced agency als alta americorps and attack b basic \
    battalion behavior bia blm bls brush burn c cal camp carrier ccc cdcr chipping command \
    communication complex conservation contract corps county district div division dnr \
    effects emergency extraction falling federal felling field fire fireline firing forest \
    forestry fs fuel fws g grass guard hand hazard heavy i ia ignition ii iii incident \
    information infrared initial interagency intermediate ir iv juvenile l large law light \
    line local logistics m mapping medical medium military mitigation mod mop mopup national \
    nps nwcg oes of off park planning plans prescribed prevention private protection public \
    quick radio rapid recon regular rehab relay repair rescue resource response road rx saw \
    scout single situation small st staging state strike structural structure suppression \
    survey system t tactical task thermal thinning transport tree tribal type up urban use \
    usfs utility v vi vii water wd wildfire wildland wui x";
/// These qualify a crew word, but beside a drone word they may name its operators.
const PEOPLE_WORDS: &str = "assistant branch contractor deputy group inmate man operation \
    section support trainee unit veteran volunteer youth";

#[derive(Clone, Copy, PartialEq, Eq)]
enum WordClass {
    Ground,
    Crew,
    Drone,
    Crewed,
    Aircraft,
    Repeater,
    Viewer,
    People,
    Qualifier,
}

#[derive(Debug, PartialEq, Eq)]
pub enum KindError {
    Unknown,
    /// A crewed aircraft, a drone, or the people who work with one.
    Aircraft,
    /// A drone or the people who fly it, as in "UAS module".
    DroneOrOperator,
    /// Two columns of a row name different kinds.
    Disagreement,
}

impl KindError {
    pub fn get_advice(&self) -> &'static str {
        match self {
            Self::Unknown => {
                "write crew, drone, aircraft, repeater, viewer or a resource type such as engine or UAS"
            }
            Self::Aircraft => {
                "write aircraft for a crewed aircraft, drone for an uncrewed one or crew for people \
                 on the ground"
            }
            Self::DroneOrOperator => "write drone for the aircraft or crew for its operators",
            Self::Disagreement => "the columns name different kinds, so correct or clear one",
        }
    }
}

/// Reads names such as "Type 2IA Hand Crew". It never guesses, because a wrong kind would cost the
/// unit its alerts.
pub fn parse_kind(text: &str) -> Result<UnitKind, KindError> {
    static CLASSES: LazyLock<HashMap<&str, WordClass>> = LazyLock::new(|| {
        let lists = [
            (QUALIFIER_WORDS, WordClass::Qualifier),
            (PEOPLE_WORDS, WordClass::People),
            (AIRCRAFT_WORDS, WordClass::Aircraft),
            (CREWED_WORDS, WordClass::Crewed),
            ("repeater", WordClass::Repeater),
            ("viewer", WordClass::Viewer),
            (DRONE_WORDS, WordClass::Drone),
            (CREW_CODES, WordClass::Crew),
            (CREW_WORDS, WordClass::Crew),
            (GROUND_WORDS, WordClass::Ground),
        ];
        (lists.into_iter())
            .flat_map(|(list, class)| list.split(' ').map(move |word| (word, class)))
            .collect()
    });
    let text = text.to_lowercase().replace("lead plane", "leadplane");
    let (mut classes, mut previous_word) = (Vec::new(), "");
    let words = text.split(|character: char| !character.is_alphabetic());
    for word in words.filter(|word| !word.is_empty()) {
        let class = match (previous_word, word) {
            ("single" | "two" | "four", "engine")
            | ("bird", "dog")
            | ("fire", "boss")
            | ("aerial", "vehicle") => Some(WordClass::Aircraft),
            ("air", "tanker") => Some(WordClass::Crewed),
            ("line", "scout") | ("incident" | "division", "commander") => Some(WordClass::Crew),
            _ => (CLASSES
                .get(word)
                .or_else(|| CLASSES.get(word.strip_suffix('s')?)))
            .copied(),
        };
        if !classes.contains(&class) {
            classes.push(class);
        }
        previous_word = word;
    }
    let has_class = |class| classes.contains(&Some(class));
    let is_only = |class, other_class| {
        let allowed = [class, other_class, WordClass::Qualifier].map(Some);
        has_class(class) && classes.iter().all(|found| allowed.contains(found))
    };
    if is_only(WordClass::Crewed, WordClass::Aircraft) {
        return Ok(UnitKind::Aircraft);
    } else if is_only(WordClass::Repeater, WordClass::Qualifier) {
        return Ok(UnitKind::Repeater);
    } else if is_only(WordClass::Viewer, WordClass::Qualifier) {
        return Ok(UnitKind::Viewer);
    }
    let is_ground = has_class(WordClass::Ground);
    let has_unknown_word =
        classes.contains(&None) || has_class(WordClass::Repeater) || has_class(WordClass::Viewer);
    let is_crew = is_ground || has_class(WordClass::Crew);
    match has_class(WordClass::Drone) {
        true if is_crew || has_unknown_word || has_class(WordClass::People) => {
            Err(KindError::DroneOrOperator)
        }
        true => Ok(UnitKind::Drone),
        // Without its number, the HC-130 air tanker is the code of a hand crew.
        false
            if has_class(WordClass::Aircraft)
                || has_class(WordClass::Crewed)
                || text.replace(['-', ' '], "").contains("c130") =>
        {
            Err(KindError::Aircraft)
        }
        false if is_ground || is_crew && !has_unknown_word => Ok(UnitKind::Crew),
        false => Err(KindError::Unknown),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_names_give_their_kind_and_ambiguous_ones_their_cause() {
        let crews = "CREW;Type 3 Engine;Engine (T6);Hotshots;Water Tender;Hand crew, Type 2 IA;\
            Type 2IA Hand Crew;Structure Engine;Fuels Crew;Brush Truck;Division Supervisor;\
            Division/Group Supervisor;Task Force Leader;Strike Team Leader Engine;Safety Officer, Line;\
            Engine Boss, Single Resource;Heavy Equipment Boss;Wildland Fire Module;Feller Buncher;\
            Tractor Plow;Rapid Extraction Module Support;Fireline EMT;Resource Advisor;\
            Incident Commander Type 3;Structure Protection Specialist;Interagency Hotshot Crew;\
            Plumas NF Engine;Caterpillar D6 Dozer;T2IA crew;HC2I;ENG6;ENG3X;DOZ2;WTT1;DIVS;TFLD(T);FFT1;\
            Falling Module;Brush Rig;20-person crew;Situation Unit Leader;Line Scout;Crew Carrier";
        let drones = "Drone;sUAS;UAS Type 3;UAV;UAS, Type 1 Fixed Wing;Rotor-wing UAS;\
            Unmanned Aircraft System;Unmanned Aerial Vehicle;Aerial Ignition UAS;Thermal drone;\
            DJI M300;Relay Drone;Unmanned Aerial Vehicle (UAV)";
        let crewed =
            "aircraft;Helicopter;Type 1 Helitanker;Single Engine Air Tanker;Lead Plane;SEAT;HEL2";
        let aircraft = "Helicopter crew;Fixed Wing;Helicopter Support;\
            Single Engine;Twin Engine;Multi-engine;Air Attack;Air Tactical Group Supervisor;\
            Aerial Supervision Module;Tanker;Skycrane crew;Smokejumper Aircraft;\
            Fire Boss;AT-802F Fire Boss;HC-130;Two Engine Amphibian;CareFlight Ambulance;Guard Medic Ship";
        let unknown = ";3;Type 1;Fuels;Kestrel crew;UH-60 crew;S-2T;Lead 5;Jumper 42;Ranger 206;Turbo Commander;Repeater crew";
        let operators = "UAS Module;Drone pilot;UAS Manager;Matrice team;UAS operator;Drone truck;Unmanned ground vehicle;\
            UAS Trainee;UAS Operations;UAS Support;UAS Unit;Drone Assistant";
        for (names, expected) in [
            (crews, Ok(UnitKind::Crew)),
            (drones, Ok(UnitKind::Drone)),
            (crewed, Ok(UnitKind::Aircraft)),
            (
                "repeater;Command Repeater;Radio repeaters",
                Ok(UnitKind::Repeater),
            ),
            ("Viewer;Command viewer", Ok(UnitKind::Viewer)),
            ("Repeater technician", Ok(UnitKind::Crew)),
            (aircraft, Err(KindError::Aircraft)),
            (unknown, Err(KindError::Unknown)),
            (operators, Err(KindError::DroneOrOperator)),
        ] {
            for name in names.split(';') {
                assert_eq!(parse_kind(name), expected, "{name:?}");
            }
        }
    }
}
