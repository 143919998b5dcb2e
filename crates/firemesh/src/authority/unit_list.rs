//! The CSV file of units to enrol, as spreadsheets save it.

use std::collections::{BTreeSet, HashMap};
use std::io::{Cursor, SeekFrom};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use firemesh_log::{UnitDescription, fold_callsign};
use firemesh_types::{MAX_UNIT_COUNT, UnitKind, UnitRole};

use super::unit_kind::{KindError, parse_kind};
use crate::io::read_file_prefix;

#[derive(Debug, PartialEq, Eq)]
pub struct UnitRow {
    pub line: usize,
    pub description: UnitDescription,
    /// A list without such a column says nothing of an enrolled unit's value.
    pub columns: OptionalColumns,
    /// Text in the role column that grants nothing, such as a job title.
    pub ignored_role: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OptionalColumns {
    pub role: Option<usize>,
    pub division: Option<usize>,
    pub net: Option<usize>,
}

#[derive(Debug)]
pub struct RowError {
    pub line: usize,
    pub cause: String,
}

/// Fails only if the rows cannot be told apart, and then names the file, the line and the cause.
pub fn read_unit_list(path: &Path) -> anyhow::Result<Vec<Result<UnitRow, RowError>>> {
    let name = path.display().to_string();
    let bytes =
        read_file_prefix(path, MAX_FILE_BYTES).with_context(|| format!("cannot read {name}"))?;
    ensure!(
        bytes.len() <= MAX_FILE_BYTES,
        "{name} is larger than {MAX_FILE_BYTES} bytes"
    );
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "{name} is not UTF-8; save it as \"CSV UTF-8\"");
    parse_unit_list(&name, &text)
}

const MAX_FILE_BYTES: usize = 4 << 20;
/// In lower case and without punctuation, best first. A list with both "Kind" and "Type" has the
/// size class in the latter.
const CALLSIGN_HEADINGS: [&str; 5] = [
    "callsign",
    "radiocallsign",
    "unitcallsign",
    "resourcename",
    "unitname",
];
const KIND_HEADINGS: [&str; 6] = [
    "kind",
    "resourcekind",
    "unitkind",
    "resourcetype",
    "unittype",
    "type",
];
const ROLE_HEADINGS: [&str; 2] = ["commandrole", "role"];
/// "Net" alone often names a voice channel.
const NET_HEADINGS: [&str; 1] = ["meshnet"];
const DIVISION_HEADINGS: [&str; 4] = ["division", "div", "divisiongroup", "divgroup"];

/// A row that has at least one field with text.
struct Row {
    line: usize,
    fields: Vec<String>,
    /// The text in the file, if a quote makes it span several lines.
    multiline_text: Option<String>,
}

struct Table {
    header: Option<Row>,
    rows: Vec<Row>,
    callsign_column: usize,
    /// Best first. There is one at least.
    kind_columns: Vec<usize>,
}

fn parse_unit_list(name: &str, text: &str) -> anyhow::Result<Vec<Result<UnitRow, RowError>>> {
    let (table, delimiter) = [b',', b';', b'\t']
        .into_iter()
        .find_map(|delimiter| {
            Some((
                find_table(Splitter::new(delimiter).split_rows(text))?,
                delimiter,
            ))
        })
        .with_context(|| {
            format!(
                "{name}:1: expected a header with columns callsign and kind; a list without one \
                 must have only those two columns, and no title"
            )
        })?;
    let mut splitter = Splitter::new(delimiter);
    for row in table.header.iter().chain(&table.rows) {
        ensure!(
            !has_runaway_quote(row, &table, &mut splitter),
            "{name}:{}: a quote (\") is not closed on this line, and hides the rows below it",
            row.line
        );
    }
    if let Some(line) = find_second_list(&table) {
        bail!(
            "{name}:{line}: there is a second list beside the first; put all units below each other"
        );
    }
    ensure!(!table.rows.is_empty(), "{name} lists no unit");
    ensure!(
        table.rows.len() <= MAX_UNIT_COUNT,
        "{name} lists more than {MAX_UNIT_COUNT} units"
    );
    let columns = table.find_optional_columns();
    let mut lines_by_callsign = HashMap::new();
    let parse_row = |row: &Row| {
        let (line, callsign) = (row.line, row.get_field(table.callsign_column));
        let mut causes = Vec::new();
        if callsign.is_empty() {
            causes.push("callsign is empty".to_owned());
        } else if let first_line = *lines_by_callsign
            .entry(fold_callsign(callsign))
            .or_insert(line)
            && first_line != line
        {
            causes.push(format!(
                "callsign {callsign:?} is also on line {first_line}"
            ));
        }
        if let Some(field) = table.find_shifted_field(row, columns) {
            causes.push(format!(
                "{field:?} has no column of its own; put a field that has a {:?} in quotes, or add a heading",
                char::from(delimiter)
            ));
        }
        match table.parse_row_kind(row) {
            Ok(kind) if causes.is_empty() => {
                // Lists also use the role column for job titles, which grant nothing.
                let role = row.get_optional_field(columns.role);
                let is_command = role.is_some_and(|role| {
                    (role.trim_end_matches(['.', ',', ';', ' '])).eq_ignore_ascii_case("command")
                });
                let description = UnitDescription {
                    role: is_command.then_some(UnitRole::Command),
                    division: row.get_optional_field(columns.division).map(str::to_owned),
                    net: row.get_optional_field(columns.net).map(fold_callsign),
                    ..UnitDescription::new(callsign, kind)
                };
                return Ok(UnitRow {
                    line,
                    description,
                    columns,
                    ignored_role: role.filter(|_| !is_command).map(str::to_owned),
                });
            }
            Ok(_) => {}
            Err(error) => {
                let kinds = table
                    .kind_columns
                    .iter()
                    .map(|column| row.get_field(*column));
                // If the first column is valid, the cause is in another.
                let count = match parse_kind(row.get_field(table.kind_columns[0])) {
                    Ok(_) => usize::MAX,
                    Err(_) => 1,
                };
                let kind = Vec::from_iter(kinds.take(count)).join(", ");
                let advice = error.get_advice();
                causes.push(format!("kind is {kind:?}; {advice}"));
            }
        }
        let cause = causes.join(", and ");
        Err(RowError { line, cause })
    };
    Ok(table.rows.iter().map(parse_row).collect())
}

impl Row {
    fn get_field(&self, column: usize) -> &str {
        self.fields.get(column).map_or("", String::as_str)
    }

    fn get_optional_field(&self, column: Option<usize>) -> Option<&str> {
        Some(self.get_field(column?)).filter(|field| !field.is_empty())
    }
}

impl Table {
    fn find_column(&self, headings: &[&str]) -> Option<usize> {
        let fields = &self.header.as_ref()?.fields;
        (headings.iter()).find_map(|heading| {
            fields
                .iter()
                .position(|field| normalize_heading(field) == *heading)
        })
    }

    fn find_optional_columns(&self) -> OptionalColumns {
        OptionalColumns {
            role: self.find_column(&ROLE_HEADINGS),
            division: self.find_column(&DIVISION_HEADINGS),
            net: self.find_column(&NET_HEADINGS),
        }
    }

    /// Returns text that a delimiter without quotes has moved: past the last column, or as the rest
    /// of a name such as "Engine, Type 6" into a column that is certified.
    fn find_shifted_field<'a>(&self, row: &'a Row, columns: OptionalColumns) -> Option<&'a str> {
        let column_count = self.header.as_ref().map_or(2, |header| header.fields.len());
        let surplus = (row.fields.iter().skip(column_count)).find(|field| !field.is_empty());
        let mut certified = [columns.role, columns.division, columns.net].into_iter();
        surplus.map(String::as_str).or_else(|| {
            certified.find_map(|column| {
                let follows_kind = self.kind_columns.contains(&column?.checked_sub(1)?);
                let field = row.get_optional_field(column).filter(|_| follows_kind)?;
                let text = field.to_lowercase();
                let size_class = text.strip_prefix("type ")?;
                // A role may be a job title such as "Type 3 Incident Commander", unlike "Type 2 IA".
                let is_job_title = column == columns.role
                    && size_class.contains(|letter: char| {
                        letter.is_alphabetic() && !"aivx".contains(letter)
                    });
                (!is_job_title).then_some(field)
            })
        })
    }

    /// Another column may complete the first, as the type "UAS" does the kind "Aircraft".
    fn parse_row_kind(&self, row: &Row) -> Result<UnitKind, KindError> {
        let fields = Vec::from_iter(
            self.kind_columns
                .iter()
                .map(|column| row.get_field(*column)),
        );
        let joined_kind = || parse_kind(&fields.join(" "));
        match parse_kind(fields[0]) {
            Ok(UnitKind::Aircraft) => match joined_kind() {
                Err(KindError::Aircraft) => Ok(UnitKind::Aircraft),
                kind => kind,
            },
            // A resource order has this kind for all that is neither people nor a dispatched aircraft.
            Ok(UnitKind::Crew) if fields[0].eq_ignore_ascii_case("equipment") => {
                match parse_kind(&fields[1..].join(" ")) {
                    Err(KindError::Unknown) => Ok(UnitKind::Crew),
                    kind => kind,
                }
            }
            Ok(kind) => {
                // A viewer's type may be a job title, and a drone's "Helicopter".
                let is_other =
                    |other| other != kind && (kind == UnitKind::Crew || other == UnitKind::Drone);
                match fields[1..]
                    .iter()
                    .any(|field| parse_kind(field).is_ok_and(is_other))
                {
                    true => Err(KindError::Disagreement),
                    false => Ok(kind),
                }
            }
            Err(error) => joined_kind().or(Err(error)),
        }
    }
}

/// A note may span lines, but not if its quote stays open or if several of its lines are units.
fn has_runaway_quote(row: &Row, table: &Table, splitter: &mut Splitter) -> bool {
    let Some(text) = &row.multiline_text else {
        return false;
    };
    let is_open = splitter.split_rows(&format!("{text}\nnext")).len() == 1;
    let has_unit =
        |row: &Row| row.fields.len() > table.callsign_column && table.parse_row_kind(row).is_ok();
    // A line may have quoted fields of its own, or begin with a stray quote.
    let is_unit = |line: &&str| {
        [*line, &line.replace('"', "")]
            .iter()
            .any(|line| splitter.split_rows(line).iter().any(has_unit))
    };
    let is_header = (table.header.as_ref()).is_some_and(|header| header.line == row.line);
    let unit_count = text.split(['\r', '\n']).filter(is_unit).count();
    is_open || unit_count > usize::from(!is_header)
}

/// Returns the line that shows a second pair of callsign and kind columns.
fn find_second_list(table: &Table) -> Option<usize> {
    if let Some(header) = &table.header {
        let headings = Vec::from_iter(
            (header.fields.iter())
                .map(|field| normalize_heading(field).replace(char::is_numeric, "")),
        );
        let count_columns = |is_match: &dyn Fn(&str) -> bool| {
            headings.iter().filter(|heading| is_match(heading)).count()
        };
        // One list may have both a callsign and a resource name, but never two callsigns.
        let is_callsign = |heading: &str| {
            heading == headings[table.callsign_column]
                || CALLSIGN_HEADINGS.contains(&heading) && heading.ends_with("callsign")
        };
        let is_repeated = count_columns(&is_callsign) > 1
            && count_columns(&|heading| KIND_HEADINGS.contains(&heading)) > 1;
        return (is_repeated.then_some(header.line)).or_else(|| find_second_unit(table, &headings));
    }
    let is_unit = |pair: &[String]| !pair[0].is_empty() && parse_kind(&pair[1]).is_ok();
    (table.rows.iter())
        .find(|row| row.fields.windows(2).skip(2).any(is_unit))
        .map(|row| row.line)
}

/// Returns the first line with a name beside a kind in columns that are not the list's: under no
/// heading, or under a kind heading that is repeated or that an empty one separates from the list's own.
fn find_second_unit(table: &Table, headings: &[String]) -> Option<usize> {
    let get_heading = |column: usize| headings.get(column).map_or("", String::as_str);
    let OptionalColumns {
        role,
        division,
        net,
    } = table.find_optional_columns();
    let own_columns = [role, division, net, Some(table.callsign_column)];
    let may_have_name = |column: usize| {
        !own_columns.contains(&Some(column)) && !KIND_HEADINGS.contains(&get_heading(column))
    };
    let count_gaps = |column: usize| {
        let between = column.min(table.callsign_column)..column.max(table.callsign_column);
        (between.filter(|column| get_heading(*column).is_empty())).count()
    };
    let own_gap_count = table.kind_columns.iter().copied().map(count_gaps).min();
    let is_second_kind = |column: usize| {
        KIND_HEADINGS.contains(&get_heading(column))
            && (headings[..column].contains(&headings[column])
                || Some(count_gaps(column)) > own_gap_count)
    };
    let kind_columns =
        BTreeSet::from_iter((0..headings.len()).filter(|column| is_second_kind(*column)));
    let has_unit = |row: &&Row| {
        let is_unit = |name_column: usize, kind_column: usize| {
            let has_no_heading = [name_column, kind_column].map(get_heading) == [""; 2];
            (has_no_heading || kind_columns.contains(&kind_column))
                && may_have_name(name_column)
                && !row.fields[name_column].is_empty()
                && parse_kind(&row.fields[kind_column]).is_ok()
        };
        (1..row.fields.len())
            .any(|column| is_unit(column - 1, column) || is_unit(column, column - 1))
    };
    table.rows.iter().find(has_unit).map(|row| row.line)
}

fn normalize_heading(field: &str) -> String {
    (field.to_lowercase()).replace(|character: char| !character.is_alphanumeric(), "")
}

/// One reader for many texts, because building one costs as much as reading 100 lines.
struct Splitter(csv::Reader<Cursor<Vec<u8>>>);

impl Splitter {
    fn new(delimiter: u8) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true);
        Self(builder.from_reader(Cursor::default()))
    }

    fn split_rows(&mut self, text: &str) -> Vec<Row> {
        let (reader, mut record) = (&mut self.0, csv::StringRecord::new());
        // Otherwise a seek reads the first record as the headers.
        reader.set_headers(csv::StringRecord::new());
        *reader.get_mut() = Cursor::new(text.into());
        (reader.seek_raw(SeekFrom::Start(0), csv::Position::new()))
            .expect("a cursor can seek to its start");
        let (mut rows, mut line, mut previous_start) = (Vec::new(), 1, 0);
        // A flexible reader of valid UTF-8 in memory has no errors.
        while reader.read_record(&mut record).unwrap_or(false) {
            let end = reader.position().byte() as usize;
            // A record's position includes the line ends that precede it.
            let offset = record.position().map_or(0, |position| position.byte());
            let source = text[offset as usize..end].trim_start_matches(['\r', '\n']);
            let start = end - source.len();
            let skipped_text = &text[std::mem::replace(&mut previous_start, start)..start];
            line += skipped_text
                .replace("\r\n", "\n")
                .matches(['\r', '\n'])
                .count();
            let source = source.trim_end_matches(['\r', '\n']);
            if record.iter().any(|field| !field.trim().is_empty()) {
                rows.push(Row {
                    multiline_text: source.contains(['\r', '\n']).then(|| source.to_owned()),
                    line,
                    fields: (record.iter())
                        .map(|field| field.trim().replace('\u{a0}', " "))
                        .collect(),
                });
            }
        }
        rows
    }
}

/// Skips any title above the header, and the header's repeats on later pages. Without a header, the
/// columns are callsign and kind.
fn find_table(mut rows: Vec<Row>) -> Option<Table> {
    for (index, row) in rows.iter().enumerate() {
        let headings = Vec::from_iter(row.fields.iter().map(|field| normalize_heading(field)));
        let find_column = |name: &&str| headings.iter().position(|heading| heading == name);
        let kind_columns = Vec::from_iter(KIND_HEADINGS.iter().filter_map(find_column));
        if let Some(callsign_column) = CALLSIGN_HEADINGS.iter().find_map(find_column)
            && !kind_columns.is_empty()
        {
            // A unit above a header is not a title, and must not be dropped as one.
            let is_unit = |row: &Row| {
                [(callsign_column, kind_columns[0]), (0, 1)]
                    .iter()
                    .any(|columns| {
                        let callsign = row.get_field(columns.0);
                        !callsign.is_empty()
                            && !callsign.ends_with(':')
                            && parse_kind(row.get_field(columns.1)).is_ok()
                    })
            };
            if rows[..index].iter().any(is_unit) {
                break;
            }
            let mut unit_rows = rows.split_off(index + 1);
            unit_rows.retain(|row| row.fields != rows[index].fields);
            return Some(Table {
                rows: unit_rows,
                header: rows.pop(),
                callsign_column,
                kind_columns,
            });
        }
    }
    let is_headerless = matches!(&rows.first()?.fields[..], [_, kind, rest @ ..]
        if parse_kind(kind).is_ok() && rest.iter().all(String::is_empty));
    is_headerless.then_some(Table {
        header: None,
        rows,
        callsign_column: 0,
        kind_columns: vec![1],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreadsheet_variants_give_the_same_units() {
        for text in [
            "callsign,kind\nEngine 7,crew\n007,drone",
            "Engine 7,crew\n007,drone\n",
            "callsign,kind,a,b\nEngine 7,crew,3\" hose,\"two\nlines\"\n007,drone",
            "Resource Name,Call Sign,Kind,Type\nE-7,Engine 7,crew,3\nU-1,007,drone,4",
            "Engine 7,crew,\n007,drone,\n",
            "callsign,kind,notes\nEngine 7,crew,\"3\"\" hose,\r\nno pump\"\n007,drone,2\" lens",
            "notes,callsign,kind\n\"two\nlines\",Engine 7,crew\n,007,drone",
            "Strike Team 4,\nCall Sign,Type\nEngine 7,Engine\n007,UAS\n",
            "Incident Commander,J. Smith\nAssignment:,Task Force 2\nCall Sign,Type\nEngine 7,ENG6\n007,UAS",
            "Type,Kind,Radio call-sign:\n3,Type 3 Engine,Engine 7\n4,sUAS,007\n",
            "sep=;\r\nDivision A;\r\n\r\nKind;Call Sign;Notes\r\nCREW; Engine 7 ;a,b\r\n;;\r\nDrone;007",
            "Call Sign,Kind,Type\nEngine 7,Equipment,Engine\nCall Sign,Kind,Type\n007,Aircraft,UAS",
            "Call Sign,Kind,Type\nEngine 7,Equipment,Engine\n007,Equipment,UAS",
            "Call Sign,Kind,Type\nEngine 7,Equipment,6\n007,drone,Helicopter,,",
            "Call Sign,Type,Leader,Position,\nEngine 7,Engine,J. Smith,Engine Boss,late\n007,UAS",
            "Call Sign,Kind,Role\nEngine 7,Overhead,Type 3 Incident Commander\n007,UAS,Type 4 UAS",
            "Call Sign,,Agency,Kind,Type\nEngine 7,,USFS,Engine,6\n007,,BLM,UAS,3",
            "Call Sign,,Kind,Type,Leader\nEngine 7,,Equipment,Engine,J. Smith\n007,,UAS,3",
            "callsign\tkind\r\"Engine\u{a0}7\"\tcrew\r007\u{a0}\tdrone\r",
        ] {
            let units = parse_unit_list("units.csv", text).unwrap();
            let units: Vec<_> = units
                .iter()
                .map(|row| &row.as_ref().unwrap().description)
                .map(|unit| (&*unit.callsign, unit.kind))
                .collect();
            let expected = [("Engine 7", UnitKind::Crew), ("007", UnitKind::Drone)];
            assert_eq!(units, expected, "{text:?}");
        }
    }

    #[test]
    fn any_table_of_known_fields_is_read_without_a_panic() {
        use rand::seq::IndexedRandom;
        use rand::{Rng, SeedableRng};
        let fields = [
            "",
            "",
            "Call Sign",
            "Kind",
            "Type",
            "Division",
            "Role",
            "Equipment",
            "UAS",
            "crew",
            "A",
            "Type 6",
            "\"",
        ];
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut unit_count = 0;
        for _ in 0..20_000 {
            let mut draw_row = || {
                let length = rng.random_range(0..7);
                Vec::from_iter((0..length).map(|_| *fields.choose(&mut rng).unwrap())).join(",")
            };
            let text = format!(
                "{},Call Sign,Kind,{}\n{}\n{}",
                draw_row(),
                draw_row(),
                draw_row(),
                draw_row()
            );
            unit_count += parse_unit_list("units.csv", &text)
                .into_iter()
                .flatten()
                .flatten()
                .count();
        }
        assert!(unit_count > 0);
    }

    #[test]
    fn errors_name_the_line_and_cause() {
        for (text, expected) in [
            ("callsign,kind\r\n\r\nA,boat", ":3: kind is \"boat\""),
            ("callsign,kind\r\rA,boat", ":3: kind is \"boat\""),
            (
                "callsign,kind\nA,crew\n\na,drone",
                ":4: callsign \"a\" is also on line 2",
            ),
            ("Pe\u{f1}a,crew\nPen\u{303}a,crew", "is also on line 1"),
            ("A,crew\ncallsign,kind\nB,crew", ":2: kind is \"kind\""),
            ("name,type\nA,crew", ":1: expected a header"),
            (
                "callsign,kind,notes\nA,crew,\"Big Red\nB,truck,\n",
                ":2: a quote",
            ),
            (
                "callsign,kind,base\nA,crew,\"\nB,crew,\"\nC,crew,",
                ":2: a quote",
            ),
            ("base,callsign,kind\n\",A,crew\n\",B,crew", ":2: a quote"),
            ("callsign,kind,\"\nA,crew,\"\nB,crew,", ":1: a quote"),
            (
                "callsign,kind,,Callsign 2,Kind 2\nA,crew,,B,crew",
                ":1: there is a second list",
            ),
            (
                "callsign,kind,,Call Sign,Type\nA,crew,,B,drone",
                ":1: there is a second list",
            ),
            (
                "callsign,lead,kind,base\nA,\"L, K\",crew,\"\nB,\"N, P\",crew,\"\nC,,crew,",
                ":2: a quote",
            ),
            ("A,crew,,\nB,crew,C,drone", ":2: there is a second list"),
            (
                "Call Sign,Type,,Resource Name,Type\nA,crew,,B,Engine",
                ":2: there is a second list",
            ),
            (
                "Call Sign,Kind,,Unit,Type\nA,crew,,B,Engine",
                ":2: there is a second list",
            ),
            (
                "Call Sign,Type,,,\nA,crew,,,\nB,crew,,C,Dozer",
                ":3: there is a second list",
            ),
            (
                "Call Sign,Kind,Type\nA,Equipment,Fixed Wing",
                "kind is \"Equipment, Fixed Wing\"; write aircraft for",
            ),
            (
                "Call Sign,,Kind,,Unit,Type\nA,,crew,,B,Engine",
                ":2: there is a second list",
            ),
            (
                "Call Sign,Type,Role,Division\nA,Hand Crew, Type 2 IA,command,",
                ":2: \"Type 2 IA\" has no column",
            ),
            (
                "Call Sign,Kind,Type\nA,Crew,UAS",
                ":2: kind is \"Crew, UAS\"; the columns name",
            ),
            (
                "Call Sign,Kind,Type\nA,Vehicle,Repeater",
                "the columns name",
            ),
            (
                "Call Sign,Type,Division\nA,Engine, Type 6,A",
                ":2: \"A\" has no column",
            ),
            (
                "Call Sign,Type,Division\nA,Engine, Type 6,",
                ":2: \"Type 6\" has no column",
            ),
            ("A,crew\nB,crew,command", ":2: \"command\" has no column"),
            ("Division A\nA,crew", "and no title"),
            ("callsign,kind\n", "lists no unit"),
        ] {
            let error = match parse_unit_list("units.csv", text) {
                Ok(rows) => {
                    let RowError { line, cause } = rows.into_iter().find_map(Result::err).unwrap();
                    format!("units.csv:{line}: {cause}")
                }
                Err(error) => error.to_string(),
            };
            assert!(error.contains(expected), "{error}");
        }
    }
}
