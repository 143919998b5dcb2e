//! The CSV file of units to enrol, as spreadsheets save it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use firemesh_log::fold_callsign;
use firemesh_types::{MAX_UNIT_COUNT, UnitKind};

use super::unit_kind::parse_kind;
use crate::io::read_file_prefix;

#[derive(Debug, PartialEq, Eq)]
pub struct UnitRow {
    pub line: usize,
    pub callsign: String,
    pub kind: UnitKind,
}

/// An error names the file, the line and the cause.
pub fn read_unit_list(path: &Path) -> anyhow::Result<Vec<UnitRow>> {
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
    kind_column: usize,
}

fn parse_unit_list(name: &str, text: &str) -> anyhow::Result<Vec<UnitRow>> {
    let (table, delimiter) = [b',', b';', b'\t']
        .into_iter()
        .find_map(|delimiter| Some((find_table(split_rows(text, delimiter))?, delimiter)))
        .with_context(|| {
            format!(
                "{name}:1: expected a header with columns callsign and kind; a list without one \
                 must have only those two columns, and no title"
            )
        })?;
    for row in table.header.iter().chain(&table.rows) {
        ensure!(
            !has_runaway_quote(row, &table, delimiter),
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
    let mut lines_by_callsign = HashMap::new();
    let mut units = Vec::new();
    for Row { line, fields, .. } in table.rows {
        let get_field = |column: usize| fields.get(column).map_or("", String::as_str);
        let (callsign, kind) = (
            get_field(table.callsign_column),
            get_field(table.kind_column),
        );
        let kind = parse_kind(kind)
            .ok_or_else(|| anyhow!("{name}:{line}: kind is {kind:?}; expected crew, drone or a resource such as engine or UAS"))?;
        ensure!(!callsign.is_empty(), "{name}:{line}: callsign is empty");
        if let Some(first_line) = lines_by_callsign.insert(fold_callsign(callsign), line) {
            bail!("{name}:{line}: callsign {callsign:?} is also on line {first_line}");
        }
        units.push(UnitRow {
            line,
            callsign: callsign.to_owned(),
            kind,
        });
    }
    Ok(units)
}

/// A note may span lines, but not if its quote stays open or if several of its lines are units.
fn has_runaway_quote(row: &Row, table: &Table, delimiter: u8) -> bool {
    let Some(text) = &row.multiline_text else {
        return false;
    };
    let has_unit = |fields: &[String]| {
        fields.len() > table.callsign_column
            && (fields.get(table.kind_column)).is_some_and(|kind| parse_kind(kind).is_some())
    };
    // A line may have quoted fields of its own, or begin with a stray quote.
    let is_unit = |line: &&str| {
        [(*line).to_owned(), line.replace('"', "")]
            .iter()
            .any(|line| (split_rows(line, delimiter).iter()).any(|row| has_unit(&row.fields)))
    };
    let is_header = (table.header.as_ref()).is_some_and(|header| header.line == row.line);
    let unit_count = text.split(['\r', '\n']).filter(is_unit).count();
    let is_open = split_rows(&format!("{text}\nnext"), delimiter).len() == 1;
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
        return is_repeated.then_some(header.line);
    }
    let is_unit = |pair: &[String]| !pair[0].is_empty() && parse_kind(&pair[1]).is_some();
    (table.rows.iter())
        .find(|row| row.fields.windows(2).skip(2).any(is_unit))
        .map(|row| row.line)
}

fn normalize_heading(field: &str) -> String {
    (field.to_lowercase()).replace(|character: char| !character.is_alphanumeric(), "")
}

fn split_rows(text: &str, delimiter: u8) -> Vec<Row> {
    let line_ends: Vec<usize> = text.match_indices('\n').map(|(offset, _)| offset).collect();
    let mut builder = csv::ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true);
    let mut records = builder.from_reader(text.as_bytes()).into_records();
    let rows = std::iter::from_fn(|| {
        // A flexible reader of valid UTF-8 in memory has no errors.
        let record = records.next()?.ok()?;
        let end = records.reader().position().byte() as usize;
        // A record's position includes the line ends that precede it.
        let offset = record.position().map_or(0, |position| position.byte());
        let start = text.len()
            - text[offset as usize..]
                .trim_start_matches(['\r', '\n'])
                .len();
        let source = text[start..end].trim_end_matches(['\r', '\n']);
        Some(Row {
            multiline_text: source.contains(['\r', '\n']).then(|| source.to_owned()),
            line: 1 + line_ends.partition_point(|&line_end| line_end < start),
            fields: record
                .iter()
                .map(|field| field.trim().replace('\u{a0}', " "))
                .collect(),
        })
    });
    rows.filter(|row| row.fields.iter().any(|field| !field.is_empty()))
        .collect()
}

/// Skips any title above the header. Without a header, the columns are callsign and kind.
fn find_table(mut rows: Vec<Row>) -> Option<Table> {
    let find_column = |row: &Row, names: &[&str]| {
        let headings: Vec<_> = (row.fields.iter())
            .map(|field| normalize_heading(field))
            .collect();
        (names.iter()).find_map(|name| headings.iter().position(|heading| heading == name))
    };
    for (index, row) in rows.iter().enumerate() {
        if let Some((callsign_column, kind_column)) =
            find_column(row, &CALLSIGN_HEADINGS).zip(find_column(row, &KIND_HEADINGS))
        {
            return Some(Table {
                rows: rows.split_off(index + 1),
                header: rows.pop(),
                callsign_column,
                kind_column,
            });
        }
        // A unit above a header is not a title, and must not be dropped as one.
        let field_count = row.fields.iter().filter(|field| !field.is_empty()).count();
        if field_count > 1 && row.fields.iter().any(|field| parse_kind(field).is_some()) {
            break;
        }
    }
    let is_headerless = matches!(&rows.first()?.fields[..], [_, kind, rest @ ..]
        if parse_kind(kind).is_some() && rest.iter().all(String::is_empty));
    is_headerless.then_some(Table {
        header: None,
        rows,
        callsign_column: 0,
        kind_column: 1,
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
            "Type,Kind,Radio call-sign:\n3,Type 3 Engine,Engine 7\n4,sUAS,007\n",
            "sep=;\r\nDivision A;\r\n\r\nKind;Call Sign;Notes\r\nCREW; Engine 7 ;a,b\r\n;;\r\nDrone;007",
            "callsign\tkind\r\"Engine\u{a0}7\"\tcrew\r007\u{a0}\tdrone\r",
        ] {
            let units = parse_unit_list("units.csv", text).unwrap();
            let units: Vec<_> = units
                .iter()
                .map(|unit| (&*unit.callsign, unit.kind))
                .collect();
            let expected = [("Engine 7", UnitKind::Crew), ("007", UnitKind::Drone)];
            assert_eq!(units, expected, "{text:?}");
        }
    }

    #[test]
    fn errors_name_the_line_and_cause() {
        for (text, expected) in [
            ("callsign,kind\r\n\r\nA,truck", ":3: kind is \"truck\""),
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
            ("Division A\nA,crew", "and no title"),
            ("callsign,kind\n", "lists no unit"),
        ] {
            let error = parse_unit_list("units.csv", text).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
