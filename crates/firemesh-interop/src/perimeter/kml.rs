//! KML, and KMZ archives of it.

use std::io::{Cursor, Read};

use geo::{BoundingRect, LineString};
use roxmltree::{Document, Node};
use zip::ZipArchive;
use zip::result::ZipError;

use super::attributes::FOLDER_KEY;
use super::{ImportError, MAX_FILE_BYTES, PerimeterFile, decode_text};

pub fn parse(text: &str) -> Result<PerimeterFile, ImportError> {
    let mut file = PerimeterFile::default();
    if append_features(text, &mut file)? {
        return Err(ImportError::NetworkLink);
    }
    Ok(file)
}

/// Reads every KML file of the archive, because the root file may only link to the others.
pub fn parse_archive(bytes: &[u8]) -> Result<PerimeterFile, ImportError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes))?;
    let mut file = PerimeterFile::default();
    let mut remaining_bytes = MAX_FILE_BYTES;
    let mut document_count = 0;
    let mut has_network_link = false;
    for index in 0..archive.len() {
        let member = archive.by_index(index)?;
        let name = member.name_raw().to_ascii_lowercase();
        if !name.ends_with(b".kml") || name.starts_with(b"__macosx/") {
            continue;
        }
        let mut content = Vec::new();
        (member.take(remaining_bytes as u64 + 1))
            .read_to_end(&mut content)
            .map_err(ZipError::Io)?;
        remaining_bytes =
            (remaining_bytes.checked_sub(content.len())).ok_or(ImportError::FileTooLarge)?;
        has_network_link |= append_features(&decode_text(&content), &mut file)?;
        document_count += 1;
    }
    match document_count {
        0 => Err(ImportError::NoKmlInArchive),
        1 if has_network_link => Err(ImportError::NetworkLink),
        _ => Ok(file),
    }
}

/// Returns whether the document links to another.
fn append_features(text: &str, file: &mut PerimeterFile) -> Result<bool, ImportError> {
    let document = Document::parse(text.trim_start())?;
    for placemark in find_elements(document.root(), "Placemark") {
        let rings = find_elements(placemark, "LinearRing")
            .flat_map(|ring| find_elements(ring, "coordinates"))
            .map(parse_coordinates)
            .collect::<Result<_, _>>()?;
        file.push_feature(&list_attributes(placemark), rings);
        file.ignored_geometry_count += find_elements(placemark, "LineString").count();
        file.ignored_geometry_count += find_elements(placemark, "Point").count();
    }
    Ok(find_elements(document.root(), "NetworkLink")
        .next()
        .is_some())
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
