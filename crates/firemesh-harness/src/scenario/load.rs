//! Reads a scenario file and the files that it extends, and locates errors in them.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use toml::de::{DeTable, DeValue};

use super::Scenario;
use super::validate::{InvalidValue, validate_scenario};

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_FILE_COUNT: usize = 16;

/// Values from the command line that replace the file's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    pub seed: Option<u64>,
    pub duration_s: Option<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("{}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{}:{line}: {cause}", path.display())]
    Invalid {
        path: PathBuf,
        line: usize,
        cause: String,
    },
}

struct SourceFile {
    path: PathBuf,
    text: String,
}

impl Scenario {
    pub fn load(path: &Path, overrides: Overrides) -> Result<Self, ScenarioError> {
        let text = read_text(path).map_err(|cause| ScenarioError::Unreadable {
            path: path.into(),
            cause,
        })?;
        Self::parse(path, text, overrides)
    }

    /// Parses `text` as the content of `path`, which `extends` is relative to.
    pub fn parse(path: &Path, text: String, overrides: Overrides) -> Result<Self, ScenarioError> {
        let files = read_bases(SourceFile {
            path: path.into(),
            text,
        })?;
        let mut merged = toml::Table::new();
        for file in files.iter().rev() {
            merged.extend(file.deserialize::<toml::Table>()?);
        }
        merged.remove("extends");
        let mut scenario: Self = (merged.try_into())
            .map_err(|error: toml::de::Error| files[0].create_error(0, error.message().into()))?;
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        // A run cut short on the command line still starts, and reports what never took effect.
        let script_end_s = scenario.duration_s.max(overrides.duration_s.unwrap_or(0.0));
        scenario.duration_s = overrides.duration_s.unwrap_or(scenario.duration_s);
        validate_scenario(&scenario, script_end_s)
            .map_err(|invalid| locate_error(&files, invalid))?;
        Ok(scenario)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }
}

impl SourceFile {
    fn deserialize<T: serde::de::DeserializeOwned>(&self) -> Result<T, ScenarioError> {
        toml::from_str(&self.text).map_err(|error| {
            self.create_error(
                error.span().map_or(0, |span| span.start),
                error.message().into(),
            )
        })
    }

    /// Returns the byte offset of the deepest value on `key_path` that this file has.
    fn find_offset(&self, key_path: &str) -> Option<usize> {
        let root = DeValue::Table(DeTable::parse(&self.text).ok()?.into_inner());
        let mut value = &root;
        let mut offset = None;
        for segment in key_path.split('.') {
            let child = match segment.parse::<usize>() {
                Ok(index) => value.get(index),
                Err(_) => value.get(segment),
            };
            let Some(child) = child else { break };
            offset = Some(child.span().start);
            value = child.get_ref();
        }
        offset
    }

    fn create_error(&self, offset: usize, cause: String) -> ScenarioError {
        let line = 1 + self
            .text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count();
        ScenarioError::Invalid {
            path: self.path.clone(),
            line,
            cause,
        }
    }
}

/// Returns `first` and its bases, nearest first.
fn read_bases(first: SourceFile) -> Result<Vec<SourceFile>, ScenarioError> {
    let mut files = vec![first];
    while let Some(file) = files.last()
        && let Some(base) = file.deserialize::<Scenario>()?.extends
    {
        let refuse = |cause| file.create_error(file.find_offset("extends").unwrap_or(0), cause);
        if files.len() == MAX_FILE_COUNT {
            return Err(refuse(format!(
                "extends forms a cycle, or a chain of more than {MAX_FILE_COUNT} files"
            )));
        }
        let path = file.path.parent().unwrap_or(Path::new("")).join(base);
        let text = read_text(&path)
            .map_err(|error| refuse(format!("extends: cannot read {}: {error}", path.display())))?;
        files.push(SourceFile { path, text });
    }
    Ok(files)
}

fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_FILE_BYTES + 1)
        .read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!(
            "the file exceeds {MAX_FILE_BYTES} bytes"
        )));
    }
    String::from_utf8(bytes)
        .map_err(|error| io::Error::other(format!("the file is not UTF-8 text: {error}")))
}

/// The nearest file that has the value's top-level key is the one that supplied the value.
fn locate_error(files: &[SourceFile], invalid: InvalidValue) -> ScenarioError {
    let (file, offset) = (files.iter())
        .find_map(|file| Some((file, file.find_offset(&invalid.key_path)?)))
        .unwrap_or((&files[0], 0));
    file.create_error(offset, invalid.cause)
}
