//! Tells the fires of one file apart, so that no unrelated shape becomes burned ground.

use std::collections::{BTreeSet, HashMap};
use std::fmt;

use geo::{Distance, Euclidean, Rect};
use unicode_normalization::UnicodeNormalization;

use super::attributes::name_heat_details;
use super::outline::METRES_PER_DEGREE;
use super::{Exclusion, Feature, ImportError, describe_position, unite_bounds};

/// Features of one name that are further apart are different fires. Spot fires are nearer.
const MAX_GAP_M: f64 = 30_000.0;
/// Keeps grouping linear in the feature count.
const MAX_COMPARED_CANDIDATE_COUNT: usize = 256;
const MAX_LISTED_CANDIDATE_COUNT: usize = 40;

/// Which of a file's candidates are the burned ground.
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// The file must have one candidate, without an [`Exclusion`].
    Only,
    /// Each is the name, an identifier or the `#NUMBER` of exactly one candidate. Only a number
    /// overrides an [`Exclusion`].
    Listed(&'a [String]),
    /// Leaves out the candidates of other categories, and refuses any other [`Exclusion`].
    All,
}

/// The lines that describe candidates in an error.
#[derive(Debug)]
pub struct CandidateList(Vec<String>);

/// Features that share their name, identifiers and exclusion, and lie near each other.
struct Candidate {
    number: usize,
    features: Vec<Feature>,
    bounds: Rect,
}

/// Returns the selected features, and the descriptions of the candidates that `All` leaves out.
pub(super) fn select_features(
    mut features: Vec<Feature>,
    selection: Selection,
) -> Result<(Vec<Feature>, Vec<String>), ImportError> {
    name_heat_details(&mut features);
    let mut candidates = group_features(features);
    let mut omitted_shapes = Vec::new();
    match selection {
        Selection::Only if candidates.len() > 1 => {
            return Err(ImportError::SeveralFires(list_candidates(&candidates)));
        }
        Selection::Only => refuse_exclusions(&candidates)?,
        Selection::Listed(selectors) => {
            let numbers = selectors.iter().map(|text| find_number(&candidates, text));
            let numbers = numbers.collect::<Result<BTreeSet<_>, _>>()?;
            candidates.retain(|candidate| numbers.contains(&candidate.number));
        }
        Selection::All => {
            if !candidates.iter().all(Candidate::has_other_category) {
                let others = candidates.extract_if(.., |other| other.has_other_category());
                omitted_shapes.extend(others.map(|other| other.describe()));
            }
            refuse_exclusions(&candidates)?;
        }
    }
    let features = candidates.into_iter().flat_map(|other| other.features);
    Ok((features.collect(), omitted_shapes))
}

fn refuse_exclusions<'a>(
    candidates: impl IntoIterator<Item = &'a Candidate>,
) -> Result<(), ImportError> {
    let excluded = (candidates.into_iter()).filter(|other| other.get_exclusion().is_some());
    let excluded = Vec::from_iter(excluded);
    if excluded.is_empty() {
        Ok(())
    } else if excluded.iter().all(|other| other.has_other_category()) {
        Err(ImportError::NoFire(list_candidates(excluded)))
    } else {
        Err(ImportError::DoubtfulShapes(list_candidates(excluded)))
    }
}

fn find_number(candidates: &[Candidate], selector: &str) -> Result<usize, ImportError> {
    let number = (selector.trim().strip_prefix('#')).and_then(|digits| digits.parse().ok());
    if let Some(candidate) = (candidates.iter()).find(|other| Some(other.number) == number) {
        refuse_exclusions(Some(candidate).filter(|other| other.has_other_category()))?;
        return Ok(candidate.number);
    }
    // The other areas of an incident carry its name and identifiers too.
    let (fires, others): (Vec<_>, Vec<_>) = (candidates.iter())
        .filter(|other| other.matches(selector))
        .partition(|other| other.get_exclusion().is_none());
    let is_doubtful = |other: &&Candidate| !other.has_other_category();
    match fires[..] {
        [] => {
            refuse_exclusions(others)?;
            let list = list_candidates(candidates);
            Err(ImportError::UnknownFire(selector.to_owned(), list))
        }
        // A doubtful shape may be a part of the fire, so it is not left out silently.
        [fire] if !others.iter().any(is_doubtful) => Ok(fire.number),
        _ => {
            let list = list_candidates(fires.into_iter().chain(others));
            Err(ImportError::AmbiguousFire(selector.to_owned(), list))
        }
    }
}

fn group_features(features: Vec<Feature>) -> Vec<Candidate> {
    let mut candidates = Vec::<Candidate>::new();
    let mut indexes_by_key = HashMap::<_, Vec<usize>>::new();
    for feature in features {
        let Some(bounds) = feature.compute_bounds() else {
            continue;
        };
        let key = (
            feature.name.as_deref().map(normalize_selector),
            feature.identifiers.clone(),
            feature.exclusion.clone(),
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
            [&feature.name, &feature.title, &feature.layer_name]
                .into_iter()
                .flatten()
                .chain(&feature.identifiers)
        });
        labels.any(|label| normalize_selector(label) == selector)
    }

    fn get_exclusion(&self) -> Option<&Exclusion> {
        self.features[0].exclusion.as_ref()
    }

    fn has_other_category(&self) -> bool {
        matches!(self.get_exclusion(), Some(Exclusion::Category(_)))
    }

    fn describe(&self) -> String {
        let labels = self.features[0].describe_labels();
        let line = format!(
            "#{} {labels} {}",
            self.number,
            describe_position(self.bounds)
        );
        match self.get_exclusion() {
            Some(exclusion) => format!("{line}: {exclusion}"),
            None => line,
        }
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
