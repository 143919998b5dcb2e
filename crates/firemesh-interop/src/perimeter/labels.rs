//! What the words of a label say about a shape.

use std::collections::HashSet;
use std::sync::LazyLock;

pub(super) const HEAT_PERIMETER_PHRASE: &str = "heat perimeter";
/// The layers of an infrared product, which together are one fire.
pub(super) const HEAT_PHRASES: [&str; 4] = [
    HEAT_PERIMETER_PHRASE,
    "intense heat",
    "scattered heat",
    "isolated heat",
];
/// Ground that the infrared sensor could not see.
pub(super) const OBSCURED_PHRASES: [&str; 4] =
    ["imagery obscured", "cloud cover", "cloud aoi", "no data"];
/// A label of only these words names a layer, and no fire.
const HEAT_WORDS: &str = "heat perimeter intense scattered isolated sources ir";
const FIRE_WORDS: &str =
    "burn burned burnout fire heat perim perimeter slop slopover spot wildfire";
/// What a category of burned ground may have beside `FIRE_WORDS`.
const FIRE_CATEGORY_WORDS: &str =
    "active area benefit daily final for prescribed resource rx use wildland";
/// Other areas of an incident map, with the NWCG event polygon categories and the main ones in
/// Spanish, Portuguese, French, Italian and German. They count even beside
/// a fire word, as in "Oak Fire Evacuation Zone".
const OTHER_AREA_PHRASES: &str = "aerial hazard,airspace,area of interest,assignment,avoidance,\
    base camp,closure,command post,contingency,deployment zone,dip site,drop point,drop zone,\
    escape route,evac,evacuation,exclusion,fire camp,fire district,fire station,fire weather,\
    flight restriction,forecast,fspro,fuel break,fuel treatment,fuels treatment,geofence,\
    hazard area,helibase,helispot,icp,landing zone,lz,management action,no fly,planned,planning area,\
    predicted,projected,projection,proposed,red flag,refuge,repair area,retardant,safe zone,\
    safety area,safety zone,search area,spike camp,staging,structure group,structure protection,\
    sz,tfr,trigger point,unburned,unburnt,value at risk,values at risk,\
    evacuacion,evacuación,helipuerto,puesto de mando,refugio,ruta de escape,seguridad,zona segura,\
    evacuacao,evacuação,refúgio,seguranca,segurança,évacuation,poste de commandement,repli,securite,\
    sécurité,evacuazione,sicurezza,evakuierung,flugverbotszone,sicherheitszone,sperrgebiet";
/// These count only without a fire word, because "Division A slopover" is burned ground.
const AMBIGUOUS_AREA_PHRASES: &str = "aoi,buffer,county boundary,div,division,dp,hazard,lookout,\
    parcel,parking,pod,sector,shelter,structure,water source,zone";
const MAX_PHRASE_WORD_COUNT: usize = 3;

/// Returns whether `label` names an area that is not burned ground.
pub(super) fn is_other_area(label: &str) -> bool {
    static PHRASES: LazyLock<HashSet<String>> = LazyLock::new(|| index_phrases(OTHER_AREA_PHRASES));
    has_whole_phrase(label, &PHRASES)
}

pub(super) fn may_be_other_area(label: &str) -> bool {
    static PHRASES: LazyLock<HashSet<String>> =
        LazyLock::new(|| index_phrases(AMBIGUOUS_AREA_PHRASES));
    has_whole_phrase(label, &PHRASES) && !has_fire_word(label)
}

pub(super) fn has_fire_word(label: &str) -> bool {
    (Words::split_label(label).iter_runs(1)).any(|word| is_listed(word, FIRE_WORDS))
}

pub(super) fn is_fire_category(category: &str) -> bool {
    let is_known = |word| is_listed(word, FIRE_WORDS) || is_listed(word, FIRE_CATEGORY_WORDS);
    contains_phrase(category, &["fire perimeter"])
        || contains_phrase(category, &HEAT_PHRASES)
        || has_fire_word(category) && Words::split_label(category).iter_runs(1).all(is_known)
}

/// Returns whether `label` has only numbers and `HEAT_WORDS`.
pub(super) fn is_layer_label(label: &str) -> bool {
    (Words::split_label(label).iter_runs(1)).all(|word| is_listed(word, HEAT_WORDS))
}

/// Returns whether `label` has only numbers and `OBSCURED_PHRASES`, and so names no fire.
pub(super) fn is_obscured_label(label: &str) -> bool {
    let rest = (OBSCURED_PHRASES.iter()).fold(Words::split_label(label).letters, |rest, phrase| {
        rest.replace(&phrase.replace(' ', ""), "")
    });
    ["", "or", "ir"].contains(&rest.as_str())
}

/// Ignores letter case and separators, which differ between products. A phrase must begin a word,
/// as in "Oak_NoData" or "OakNoData" and unlike in "Mendocino Data".
pub(super) fn contains_phrase(label: &str, phrases: &[&str]) -> bool {
    let words = Words::split_label(label);
    phrases.iter().any(|phrase| {
        let phrase = phrase.replace(' ', "");
        (words.bounds.iter()).any(|&start| words.letters[start..].starts_with(&phrase))
    })
}

fn index_phrases(list: &str) -> HashSet<String> {
    (list.split(',').map(|phrase| phrase.replace(' ', "")))
        .flat_map(|phrase| [format!("{phrase}s"), phrase])
        .collect()
}

fn has_whole_phrase(label: &str, phrases: &HashSet<String>) -> bool {
    let words = Words::split_label(label);
    (1..=MAX_PHRASE_WORD_COUNT)
        .flat_map(|word_count| words.iter_runs(word_count))
        .any(|run| phrases.contains(run))
}

fn is_listed(word: &str, list: &str) -> bool {
    (list.split(' ')).any(|known| word == known || word.strip_suffix('s') == Some(known))
}

/// A label's letters in lower case.
struct Words {
    letters: String,
    /// The offset of each word, and then the end of the last.
    bounds: Vec<usize>,
}

impl Words {
    /// Splits at the capitals of "IRHeatPerimeter" too.
    fn split_label(label: &str) -> Self {
        let (mut letters, mut bounds) = (String::with_capacity(label.len()), Vec::new());
        let (mut characters, mut previous) = (label.chars().peekable(), ' ');
        while let Some(character) = characters.next() {
            let is_next_lowercase = characters.peek().is_some_and(|next| next.is_lowercase());
            if character.is_alphabetic() {
                if !previous.is_alphabetic()
                    || character.is_uppercase() && (previous.is_lowercase() || is_next_lowercase)
                {
                    bounds.push(letters.len());
                }
                letters.extend(character.to_lowercase());
            }
            previous = character;
        }
        bounds.push(letters.len());
        Self { letters, bounds }
    }

    /// Returns the letters of each `word_count` consecutive words.
    fn iter_runs(&self, word_count: usize) -> impl Iterator<Item = &str> {
        (self.bounds.windows(word_count + 1))
            .map(move |bounds| &self.letters[bounds[0]..bounds[word_count]])
    }
}
