//! Tells the fires of one file apart, so that no unrelated shape becomes burned ground.

use std::collections::{BTreeSet, HashMap};
use std::fmt;

use geo::{BoundingRect, Distance, Euclidean, MultiPoint, Rect};
use unicode_normalization::UnicodeNormalization;

use super::attributes::{has_obscured_phrase, name_heat_details};
use super::outline::METRES_PER_DEGREE;
use super::{Feature, ImportError};

/// Features of one name that are further apart are different fires. Spot fires are nearer.
const MAX_GAP_M: f64 = 30_000.0;
/// Keeps grouping linear in the feature count.
const MAX_COMPARED_CANDIDATE_COUNT: usize = 256;
const MAX_LISTED_CANDIDATE_COUNT: usize = 40;

/// Which of a file's candidates are the burned ground.
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// The file must have one candidate, whose label does not suggest an obscured area.
    Only,
    /// Each is the name, an identifier or the `#NUMBER` of exactly one candidate.
    Listed(&'a [String]),
    All,
}

/// The lines that describe candidates in an error.
#[derive(Debug)]
pub struct CandidateList(Vec<String>);

/// Features that share their name, identifiers and category, and lie near each other.
struct Candidate {
    number: usize,
    features: Vec<Feature>,
    bounds: Rect,
}

/// Every feature must have a vertex.
pub(super) fn select_features(
    mut features: Vec<Feature>,
    selection: Selection,
) -> Result<Vec<Feature>, ImportError> {
    name_heat_details(&mut features);
    let may_be_obscured = features.iter().any(has_obscured_phrase);
    let mut candidates = group_features(features);
    match selection {
        Selection::Only if candidates.len() > 1 => {
            return Err(ImportError::SeveralFires(list_candidates(&candidates)));
        }
        Selection::Only if may_be_obscured => {
            return Err(ImportError::PossiblyObscured(list_candidates(&candidates)));
        }
        Selection::Listed(selectors) => {
            let numbers = selectors.iter().map(|text| find_number(&candidates, text));
            let numbers = numbers.collect::<Result<BTreeSet<_>, _>>()?;
            candidates.retain(|candidate| numbers.contains(&candidate.number));
        }
        Selection::Only | Selection::All => {}
    }
    Ok(Vec::from_iter(
        candidates
            .into_iter()
            .flat_map(|candidate| candidate.features),
    ))
}

fn find_number(candidates: &[Candidate], selector: &str) -> Result<usize, ImportError> {
    let matches = Vec::from_iter(candidates.iter().filter(|other| other.matches(selector)));
    let selector = selector.to_owned();
    match matches[..] {
        [candidate] => Ok(candidate.number),
        [] => Err(ImportError::UnknownFire(
            selector,
            list_candidates(candidates),
        )),
        _ => Err(ImportError::AmbiguousFire(
            selector,
            list_candidates(matches),
        )),
    }
}

fn group_features(features: Vec<Feature>) -> Vec<Candidate> {
    let mut candidates = Vec::<Candidate>::new();
    let mut indexes_by_key = HashMap::<_, Vec<usize>>::new();
    for feature in features {
        let ring_bounds = feature.rings.iter().filter_map(BoundingRect::bounding_rect);
        let Some(bounds) = ring_bounds.reduce(unite_bounds) else {
            continue;
        };
        let key = (
            feature.name.as_deref().map(normalize_selector),
            feature.identifiers.clone(),
            feature.category.clone(),
        );
        let indexes = indexes_by_key.entry(key).or_default();
        let is_same_fire = |&&index: &&usize| {
            let gap_deg = Euclidean.distance(&candidates[index].bounds, &bounds);
            !feature.identifiers.is_empty() || gap_deg * METRES_PER_DEGREE <= MAX_GAP_M
        };
        let mut recent_indexes = indexes.iter().rev().take(MAX_COMPARED_CANDIDATE_COUNT);
        if let Some(&index) = recent_indexes.find(is_same_fire) {
            candidates[index].bounds = unite_bounds(candidates[index].bounds, bounds);
            candidates[index].features.push(feature);
        } else {
            indexes.push(candidates.len());
            candidates.push(Candidate {
                number: candidates.len() + 1,
                features: vec![feature],
                bounds,
            });
        }
    }
    candidates
}

fn unite_bounds(first: Rect, second: Rect) -> Rect {
    let corners = MultiPoint::from(vec![first.min(), first.max(), second.min(), second.max()]);
    corners.bounding_rect().unwrap_or(first)
}

/// Ignores letter case, spacing and accents, which upper case often omits, and the braces that
/// IRWIN identifiers are published with and without.
fn normalize_selector(text: &str) -> String {
    let words = Vec::from_iter(text.trim().trim_matches(['{', '}']).split_whitespace());
    // Lower case alone keeps "ß" apart from "SS", and the dotless "ı" from "I".
    let text = words.join(" ").to_lowercase().to_uppercase();
    let is_accent = |character: &char| ('\u{300}'..='\u{36f}').contains(character);
    text.nfd().filter(|other| !is_accent(other)).collect()
}

fn list_candidates<'a>(candidates: impl IntoIterator<Item = &'a Candidate>) -> CandidateList {
    CandidateList(candidates.into_iter().map(Candidate::describe).collect())
}

impl Candidate {
    fn matches(&self, selector: &str) -> bool {
        let selector = normalize_selector(selector);
        let mut labels = self.features.iter().flat_map(|feature| {
            (feature.name.iter().chain(&feature.layer_name)).chain(&feature.identifiers)
        });
        selector == format!("#{}", self.number)
            || labels.any(|label| normalize_selector(label) == selector)
    }

    fn describe(&self) -> String {
        let feature = &self.features[0];
        let name = feature.name.as_ref().or(feature.layer_name.as_ref());
        let labels = (name.into_iter().chain(&feature.category)).chain(&feature.identifiers);
        let labels: String = labels.map(|label| format!("{label:?} ")).collect();
        let (longitude_deg, latitude_deg) = self.bounds.center().x_y();
        format!(
            "#{} {labels}at {latitude_deg:.3},{longitude_deg:.3}",
            self.number
        )
    }
}

impl fmt::Display for CandidateList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for line in self.0.iter().take(MAX_LISTED_CANDIDATE_COUNT) {
            write!(formatter, "\n  {line}")?;
        }
        match self.0.len().saturating_sub(MAX_LISTED_CANDIDATE_COUNT) {
            0 => Ok(()),
            count => write!(formatter, "\n  and {count} more"),
        }
    }
}
