//! KML, and KMZ archives of it.

use std::io::{Cursor, Read};

use geo::LineString;
use roxmltree::{Document, Node};
use zip::ZipArchive;
use zip::result::ZipError;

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

/// Returns the placemark's name, and its extended data in both of KML's forms.
fn list_attributes<'a>(placemark: Node<'a, '_>) -> Vec<(&'a str, String)> {
    let name = placemark.children().find(|node| node.has_tag_name("name"));
    let simple_data = find_elements(placemark, "SimpleData")
        .filter_map(|node| Some((node.attribute("name")?, node)));
    let data = find_elements(placemark, "Data").filter_map(|node| {
        Some((
            node.attribute("name")?,
            find_elements(node, "value").next()?,
        ))
    });
    (name.map(|node| ("name", node)).into_iter())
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
    let parse_tuple = |tuple: &str| {
        let values: Result<Vec<f64>, _> = tuple.split(',').map(str::parse).collect();
        match values.as_deref() {
            Ok(&[longitude, latitude] | &[longitude, latitude, _]) => Ok([longitude, latitude]),
            _ => Err(ImportError::KmlCoordinate {
                line: element.document().text_pos_at(element.range().start).row,
                tuple: tuple.chars().take(80).collect(),
            }),
        }
    };
    text.split_whitespace().map(parse_tuple).collect()
}
