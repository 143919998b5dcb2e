//! KMZ archives of KML files.

use std::collections::HashSet;
use std::io::{Cursor, Read};

use percent_encoding::percent_decode_str;
use zip::ZipArchive;
use zip::result::ZipError;

use super::collector::Collector;
use super::{ImportError, MAX_FILE_BYTES, decode_text, kml};

/// Reads every KML file of the archive, because the root file may only link to the others.
pub fn parse(bytes: &[u8], collector: &mut Collector) -> Result<(), ImportError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes))?;
    let mut members = Vec::new();
    for index in 0..archive.len() {
        let name = String::from_utf8_lossy(archive.by_index_raw(index)?.name_raw()).into_owned();
        let path = normalize_path(&name);
        if path.starts_with("__macosx/") {
            continue;
        } else if path.ends_with(".kmz") {
            return Err(ImportError::NestedArchive(name));
        } else if path.ends_with(".kml") {
            members.push((index, path));
        }
    }
    if members.is_empty() {
        return Err(ImportError::NoKmlInArchive);
    }
    let document_paths: HashSet<_> = members.iter().map(|(_, path)| path).collect();
    let mut remaining_bytes = MAX_FILE_BYTES;
    for (index, path) in &members {
        let mut content = Vec::new();
        (archive.by_index(*index)?.take(remaining_bytes as u64 + 1))
            .read_to_end(&mut content)
            .map_err(ZipError::Io)?;
        remaining_bytes =
            (remaining_bytes.checked_sub(content.len())).ok_or(ImportError::FileTooLarge)?;
        let is_in_archive = |link: &str| {
            let target = percent_decode_str(link).decode_utf8_lossy();
            document_paths.contains(&normalize_path(&format!("{path}/../{target}")))
        };
        kml::parse(&decode_text(&content), collector, &is_in_archive)?;
    }
    Ok(())
}

/// Resolves `.` and `..`. A path that leaves the archive keeps its `..`, and so names no member.
fn normalize_path(path: &str) -> String {
    let mut segments = Vec::new();
    for segment in path.split(['/', '\\']) {
        match segment {
            "." => {}
            ".." if segments.last().is_some_and(|&last| last != "..") => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/").to_lowercase()
}
