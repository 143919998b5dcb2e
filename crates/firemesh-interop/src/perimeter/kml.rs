//! KML, and KMZ archives of it.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io::{Cursor, Read};

use geo::{BoundingRect, LineString};
use percent_encoding::percent_decode_str;
use roxmltree::{Document, Node};
use zip::ZipArchive;
use zip::result::ZipError;

use super::attributes::FOLDER_KEY;
use super::{ImportError, MAX_FILE_BYTES, PerimeterFile, decode_text};

/// Exports use prefixes such as `xsi`, `gx` and `atom` without declaring them.
const MAX_UNDECLARED_PREFIX_COUNT: usize = 4;

pub fn parse(text: &str) -> Result<PerimeterFile, ImportError> {
    let mut file = PerimeterFile::default();
    match append_features(text, &mut file)?.into_iter().next() {
        Some(link) => Err(ImportError::NetworkLink(link)),
        None => Ok(file),
    }
}

/// Reads every KML file of the archive, because the root file may only link to the others.
pub fn parse_archive(bytes: &[u8]) -> Result<PerimeterFile, ImportError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes))?;
    let mut file = PerimeterFile::default();
    let mut remaining_bytes = MAX_FILE_BYTES;
    let mut document_paths = HashSet::new();
    let mut links = Vec::new();
    for index in 0..archive.len() {
        let member = archive.by_index(index)?;
        let name = String::from_utf8_lossy(member.name_raw()).into_owned();
        let path = normalize_path(&name);
        if path.starts_with("__macosx/") {
            continue;
        } else if path.ends_with(".kmz") {
            return Err(ImportError::NestedArchive(name));
        } else if !path.ends_with(".kml") {
            continue;
        }
        let mut content = Vec::new();
        (member.take(remaining_bytes as u64 + 1))
            .read_to_end(&mut content)
            .map_err(ZipError::Io)?;
        remaining_bytes =
            (remaining_bytes.checked_sub(content.len())).ok_or(ImportError::FileTooLarge)?;
        for link in append_features(&decode_text(&content), &mut file)? {
            let target = percent_decode_str(&link).decode_utf8_lossy();
            links.push((normalize_path(&format!("{path}/../{target}")), link));
        }
        document_paths.insert(path);
    }
    match links
        .into_iter()
        .find(|(path, _)| !document_paths.contains(path))
    {
        Some((_, link)) => Err(ImportError::NetworkLink(link)),
        None if document_paths.is_empty() => Err(ImportError::NoKmlInArchive),
        None => Ok(file),
    }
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

/// Returns the address of each document that this one links to.
fn append_features(text: &str, file: &mut PerimeterFile) -> Result<Vec<String>, ImportError> {
    let mut text = Cow::from(text.trim_start());
    for _ in 0..MAX_UNDECLARED_PREFIX_COUNT {
        let prefix = match Document::parse(&text) {
            Err(roxmltree::Error::UnknownNamespace(prefix, _)) => prefix,
            document => return append_placemarks(&document?, file),
        };
        let root_start = format!("<kml xmlns:{prefix}='urn:undeclared:{prefix}'");
        text = text.replacen("<kml", &root_start, 1).into();
    }
    append_placemarks(&Document::parse(&text)?, file)
}

fn append_placemarks(
    document: &Document,
    file: &mut PerimeterFile,
) -> Result<Vec<String>, ImportError> {
    for placemark in find_elements(document.root(), "Placemark") {
        let rings = find_elements(placemark, "LinearRing")
            .flat_map(|ring| find_elements(ring, "coordinates"))
            .map(parse_coordinates)
            .collect::<Result<_, _>>()?;
        file.push_feature(&list_attributes(placemark), rings);
        for name in ["LineString", "Point", "Track", "Model"] {
            file.ignored_geometry_count += find_elements(placemark, name).count();
        }
    }
    let links = find_elements(document.root(), "NetworkLink").map(|link| {
        let address = find_elements(link, "href").find_map(|node| node.text());
        address.unwrap_or_default().trim().to_owned()
    });
    Ok(links.collect())
}

/// Returns the placemark's name, its folder's name, and its extended data in both of KML's forms.
fn list_attributes<'a, 'input>(placemark: Node<'a, 'input>) -> Vec<(&'a str, String)> {
    // The schema puts a folder's name ahead of its placemarks, which may be many.
    let find_name = |parent: Node<'a, 'input>| {
        (parent
            .children()
            .take_while(|node| !node.has_tag_name("Placemark")))
        .find(|node| node.has_tag_name("name"))
    };
    let name = find_name(placemark);
    let folder = placemark
        .ancestors()
        .find(|node| node.has_tag_name("Folder"));
    let simple_data = find_elements(placemark, "SimpleData")
        .filter_map(|node| Some((node.attribute("name")?, node)));
    let data = find_elements(placemark, "Data").filter_map(|node| {
        Some((
            node.attribute("name")?,
            find_elements(node, "value").next()?,
        ))
    });
    (name.map(|node| ("name", node)).into_iter())
        .chain(folder.and_then(find_name).map(|node| (FOLDER_KEY, node)))
        .chain(simple_data)
        .chain(data)
        .filter_map(|(key, node)| Some((key, node.text()?.to_owned())))
        .collect()
}

fn find_elements<'a, 'input>(
    parent: Node<'a, 'input>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'input>> {
    parent
        .descendants()
        .filter(move |node| node.has_tag_name(name))
}

fn parse_coordinates(element: Node) -> Result<LineString, ImportError> {
    // Comments split the text into several nodes, and some editors put a space after a comma.
    let text_nodes = element.children().filter(Node::is_text);
    let text = Vec::from_iter(text_nodes.filter_map(|node| node.text())).join(" ");
    let text = Vec::from_iter(text.split(',').map(str::trim)).join(",");
    let mut vertices = Vec::new();
    for tuple in text.split_whitespace() {
        let line = parse_tuples(tuple).ok_or_else(|| ImportError::KmlCoordinate {
            line: element.document().text_pos_at(element.range().start).row,
            tuple: tuple.chars().take(80).collect(),
        })?;
        vertices.extend(line);
    }
    Ok(LineString::new(vertices))
}

/// Reads one tuple, or several that commas join, as in infrared products.
///
/// If tuples of both 2 and 3 values fit, the wrong length mixes longitudes with latitudes or
/// altitudes, and so gives the larger extent.
fn parse_tuples(text: &str) -> Option<LineString> {
    let values = text.trim_end_matches(',').split(',').map(str::parse);
    let values: Vec<f64> = values.collect::<Result<_, _>>().ok()?;
    let compute_extent_deg = |line: &LineString| {
        (line.bounding_rect()).map_or(0.0, |bounds| bounds.width() + bounds.height())
    };
    [2, 3]
        .into_iter()
        .filter(|&length| values.len().is_multiple_of(length))
        .map(|length| {
            LineString::from_iter(values.chunks(length).map(|tuple| [tuple[0], tuple[1]]))
        })
        .min_by(|first, second| compute_extent_deg(first).total_cmp(&compute_extent_deg(second)))
}
