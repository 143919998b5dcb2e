//! KML. It is read as a stream, because a tree takes 20 times the memory of its text.
//!
//! Namespaces are ignored: exports use prefixes such as `xsi` and `gx` without declaring them.

use geo::{Coord, Rect};
use quick_xml::escape::{resolve_predefined_entity, unescape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

use super::ImportError;
use super::attributes::{Attributes, CONTAINER_KEY, FOLDER_KEY, truncate_value};
use super::collector::Collector;
use super::labels::is_other_area;

const MAX_DEPTH: usize = 256;

/// `is_link_read` tells whether the caller reads the document at a `NetworkLink`'s address too.
pub fn parse(
    text: &str,
    collector: &mut Collector,
    is_link_read: &dyn Fn(&str) -> bool,
) -> Result<(), ImportError> {
    let mut reader = Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    let mut parser = Parser {
        collector,
        is_link_read,
        elements: Vec::new(),
        containers: Vec::new(),
        placemark: None,
        link_address: String::new(),
        text: String::new(),
        text_offset: 0,
    };
    parser.read_events(&mut reader).map_err(|error| {
        let offset = match error {
            ImportError::KmlCoordinate(_) => parser.text_offset,
            ImportError::Xml(_) | ImportError::KmlStructure(_) => reader.buffer_position(),
            error => return error,
        };
        let line_ends = (text.bytes().take(offset as usize)).filter(|byte| *byte == b'\n');
        ImportError::InvalidKml(1 + line_ends.count(), error.to_string())
    })
}

#[derive(PartialEq)]
enum Element {
    Container,
    Placemark,
    NetworkLink,
    Href,
    Name,
    Description,
    LinearRing,
    /// A `Point` or a `LineString`.
    Path,
    Coordinates,
    /// `Data` or `SimpleData`, with its key.
    Data(String),
    Value,
    Other,
}

/// A `Folder` or a `Document`.
struct Container {
    /// Of the innermost folder.
    folder_name: String,
    /// The innermost name that suggests other areas than fires, of this container or one around it.
    other_area_name: String,
    is_folder: bool,
}

struct Parser<'a> {
    collector: &'a mut Collector,
    is_link_read: &'a dyn Fn(&str) -> bool,
    /// The open elements, outermost first.
    elements: Vec<Element>,
    containers: Vec<Container>,
    placemark: Option<Attributes<'static>>,
    link_address: String,
    /// Of the innermost element, unless that is `Other`.
    text: String,
    /// Where the content of the last element starts, in bytes.
    text_offset: u64,
}

impl Parser<'_> {
    fn read_events(&mut self, reader: &mut Reader<&[u8]>) -> Result<(), ImportError> {
        loop {
            match reader.read_event()? {
                Event::Start(start) => {
                    self.text_offset = reader.buffer_position();
                    self.open_element(&start)?;
                }
                Event::End(_) => self.close_element()?,
                Event::Text(text) => self.append_text(&text),
                Event::CData(text) => self.append_text(&text),
                Event::Comment(_) => self.append_text(" "),
                Event::GeneralRef(reference) => match reference.resolve_char_ref()? {
                    Some(character) => self.append_text(character.encode_utf8(&mut [0; 4])),
                    // Descriptions have HTML's entities, such as `&nbsp;`.
                    None => self.append_text(resolve_predefined_entity(&reference).unwrap_or(" ")),
                },
                Event::Eof if self.elements.is_empty() => return Ok(()),
                Event::Eof => return Err(ImportError::KmlStructure("the file is truncated")),
                _ => {}
            }
        }
    }

    fn append_text(&mut self, text: &str) {
        if (self.elements.last()).is_some_and(|element| *element != Element::Other) {
            self.text.push_str(text);
        }
    }

    fn open_element(&mut self, start: &BytesStart) -> Result<(), ImportError> {
        if self.elements.len() == MAX_DEPTH {
            return Err(ImportError::OverLimit(MAX_DEPTH, "nested elements"));
        }
        let element = match start.local_name().into_inner() {
            name @ ("Folder" | "Document") => {
                let outer = self.containers.last();
                self.containers.push(Container {
                    folder_name: outer.map_or_else(String::new, |outer| outer.folder_name.clone()),
                    other_area_name: outer
                        .map_or_else(String::new, |outer| outer.other_area_name.clone()),
                    is_folder: name == "Folder",
                });
                Element::Container
            }
            "Placemark" => match self.placemark.replace(Attributes::default()) {
                Some(_) => return Err(ImportError::KmlStructure("a Placemark is inside another")),
                None => Element::Placemark,
            },
            "NetworkLink" => {
                self.link_address.clear();
                Element::NetworkLink
            }
            "href" => Element::Href,
            "name" => Element::Name,
            "description" => Element::Description,
            "LinearRing" => Element::LinearRing,
            "coordinates" => Element::Coordinates,
            "Data" | "SimpleData" => Element::Data(read_data_key(start)?),
            "value" => Element::Value,
            // Google Earth writes 0 for an item whose box is unchecked.
            "visibility" if self.elements.last() == Some(&Element::Placemark) => {
                Element::Data("IsVisible".to_owned())
            }
            "LineString" | "Point" if self.collector.drawings.is_some() => Element::Path,
            "LineString" | "Point" | "Track" | "Model" if self.placemark.is_some() => {
                self.collector.ignored_geometry_count += 1;
                Element::Other
            }
            _ => Element::Other,
        };
        if element != Element::Other {
            self.text.clear();
        }
        self.elements.push(element);
        Ok(())
    }

    fn close_element(&mut self) -> Result<(), ImportError> {
        let Some(element) = (self.elements.pop()).filter(|element| *element != Element::Other)
        else {
            return Ok(());
        };
        let text = self.text.trim();
        match (element, self.elements.last(), &mut self.placemark) {
            (Element::Container, ..) => drop(self.containers.pop()),
            (Element::Name, Some(Element::Container), _) => {
                if let Some(container) = self.containers.last_mut() {
                    container.set_name(truncate_value(text));
                }
            }
            (Element::Href, ..) => truncate_value(text).clone_into(&mut self.link_address),
            (Element::NetworkLink, ..) if !(self.is_link_read)(&self.link_address) => {
                return Err(ImportError::NetworkLink(self.link_address.clone()));
            }
            (Element::Placemark, _, Some(attributes)) => {
                if let Some(container) = self.containers.last() {
                    attributes.insert(FOLDER_KEY, &container.folder_name)?;
                    attributes.insert(CONTAINER_KEY, &container.other_area_name)?;
                }
                self.collector.finish_feature(attributes)?;
                self.placemark = None;
            }
            (Element::Name, Some(Element::Placemark), Some(attributes)) => {
                attributes.insert("name", text)?;
            }
            (Element::Description, Some(Element::Placemark), Some(attributes)) => {
                read_description(text, attributes)?;
            }
            (Element::Data(key), _, Some(attributes)) => attributes.insert(key, text)?,
            (Element::Value, Some(Element::Data(key)), Some(attributes)) => {
                attributes.insert(key.clone(), text)?;
            }
            (Element::Coordinates, Some(Element::LinearRing), Some(_)) => {
                read_coordinates(text, self.collector)?;
                self.collector.finish_ring()?;
            }
            (Element::Coordinates, Some(Element::Path), Some(_)) => {
                read_coordinates(text, self.collector)?;
                self.collector.finish_path()?;
            }
            _ => {}
        }
        self.text.clear();
        Ok(())
    }
}

impl Container {
    fn set_name(&mut self, name: &str) {
        if self.is_folder {
            name.clone_into(&mut self.folder_name);
        }
        if is_other_area(name) {
            name.clone_into(&mut self.other_area_name);
        }
    }
}

fn read_data_key(start: &BytesStart) -> Result<String, quick_xml::Error> {
    Ok(match start.try_get_attribute("name")? {
        Some(key) => truncate_value(&key.normalized_value(XmlVersion::Implicit1_0)?).to_owned(),
        None => String::new(),
    })
}

/// ArcGIS and Google Earth export attributes as an HTML table, with a key and a value in each row.
fn read_description(text: &str, attributes: &mut Attributes) -> Result<(), ImportError> {
    if !text.contains("</td>") {
        return attributes.insert("description", text);
    }
    for row in text.split("<tr").skip(1) {
        // Each part is a tag and the text that follows it.
        let cells =
            (row.split('<').skip(1)).filter_map(|part| Some(part.split_once('>')?.1.trim()));
        let mut cells = cells.filter(|cell| !cell.is_empty());
        if let (Some(key), Some(value)) = (cells.next(), cells.next()) {
            let value = unescape(value).unwrap_or(value.into());
            if value != "<Null>" {
                attributes.insert(truncate_value(key).to_owned(), &value)?;
            }
        }
    }
    Ok(())
}

/// Tuples end at white space, unless that is beside a comma, where some editors put a space.
fn read_coordinates(text: &str, collector: &mut Collector) -> Result<(), ImportError> {
    let (mut tuple, mut words) = (String::new(), text.split_whitespace().peekable());
    while let Some(word) = words.next() {
        tuple.push_str(word);
        if (words.peek()).is_none_or(|next| !word.ends_with(',') && !next.starts_with(',')) {
            read_tuples(&tuple, collector)?;
            tuple.clear();
        }
    }
    Ok(())
}

/// Reads one tuple, or several that commas join, as in infrared products.
///
/// If tuples of both 2 and 3 values fit, the wrong length mixes longitudes with latitudes or
/// altitudes, and so gives the larger extent.
fn read_tuples(text: &str, collector: &mut Collector) -> Result<(), ImportError> {
    let make_error = || ImportError::KmlCoordinate(text.chars().take(80).collect());
    let fields = text.trim_end_matches(',').split(',');
    let iter_vertices = |length: usize| {
        let mut values = fields.clone().map(str::parse::<f64>);
        std::iter::from_fn(move || {
            let (x, y) = (values.next()?, values.next()?);
            let altitude = if length == 3 { values.next()? } else { Ok(0.0) };
            Some(altitude.and(x).and_then(|x| Ok(Coord { x, y: y? })))
        })
    };
    let compute_extent_deg = |length: usize| {
        let bounds = (iter_vertices(length).flatten())
            .map(|vertex| Rect::new(vertex, vertex))
            .reduce(super::unite_bounds);
        bounds.map_or(0.0, |bounds| bounds.width() + bounds.height())
    };
    let field_count = fields.clone().count();
    let length = [2, 3]
        .into_iter()
        .filter(|&length| field_count.is_multiple_of(length))
        .min_by(|&first, &second| compute_extent_deg(first).total_cmp(&compute_extent_deg(second)))
        .ok_or_else(make_error)?;
    iter_vertices(length)
        .try_for_each(|vertex| collector.add_vertex(vertex.map_err(|_| make_error())?))
}
