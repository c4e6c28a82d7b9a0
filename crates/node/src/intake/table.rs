//! Reads a CSV file whose header names a function's arguments.

use std::borrow::Cow;
use std::io::{BufRead, Chain, Read};

use anyhow::{Context, ensure};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use epochwright_client::Problem;
use serde_json::Value;

use super::cells::Parameter;
use super::{Draft, Mapping, bad_record, canonical};

/// A last line of our own. Only a quote that is never closed can take it into a cell.
const END: &[u8] = b"\n\0\n";
const SAVE_AS_UTF8: &str = "it is not UTF-8 text; save the file as \"CSV UTF-8\"";
/// The columns that a file of refused rows adds.
pub(super) const REASON_COLUMNS: [&str; 3] = ["refused_line", "refused_code", "refused_message"];

pub(super) struct Table {
    rows: Rows<Box<dyn Read + Send>>,
    pub(super) delimiter: u8,
    pub(super) header: ByteRecord,
    key: usize,
    id: Option<usize>,
    unnamed: Vec<usize>,
    /// Each with its column, and its name as JSON.
    arguments: Vec<(usize, String, Parameter)>,
}

/// So that the column `First Name` is the argument `first_name`.
fn plain(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-'], "_")
}

fn is_blank(cell: &[u8]) -> bool {
    cell.trim_ascii().is_empty()
}

pub(super) struct Row {
    /// The line on which it begins.
    pub(super) line: u64,
    pub(super) cells: ByteRecord,
    is_well_quoted: bool,
    /// Its text, if that has several lines.
    lines: Vec<u8>,
}

/// The library takes any text for CSV, and drops the quotes that make no sense. So a row counts only if its
/// cells, written out again, give the text from which they were read.
fn is_well_quoted(cells: &ByteRecord, mut text: &[u8]) -> bool {
    cells.iter().all(|cell| {
        let mut spelling = Cow::from(cell);
        if text.starts_with(b"\"") {
            let doubled = Vec::from_iter(cell.split(|it| *it == b'"')).join(&b"\"\""[..]);
            spelling = [b"\"", &doubled[..], b"\""].concat().into();
        }
        let rest = text.strip_prefix(&*spelling);
        text = rest.and_then(|it| it.get(1..)).unwrap_or_default();
        rest.is_some()
    })
}

struct Rows<R> {
    reader: csv::Reader<Chain<R, &'static [u8]>>,
    /// The same bytes as the reader's.
    text: Chain<R, &'static [u8]>,
}

impl<R: Read> Rows<R> {
    fn new([file, text]: [R; 2], delimiter: u8) -> Self {
        // Rows end at LF, also after CR, because the library's count of lines is exact only then.
        let mut builder = ReaderBuilder::new();
        builder.has_headers(false).flexible(true).terminator(Terminator::Any(b'\n'));
        Self {
            reader: builder.delimiter(delimiter).from_reader(file.chain(END)),
            text: text.chain(END),
        }
    }

    /// The next row that is not blank.
    fn next(&mut self) -> anyhow::Result<Option<Row>> {
        let mut cells = ByteRecord::with_capacity(64, 8);
        loop {
            let start = self.reader.position().byte();
            if !self.reader.read_byte_record(&mut cells)? {
                return Ok(None);
            }
            let end = self.reader.position();
            let mut text = vec![0; usize::try_from(end.byte() - start)?];
            self.text.read_exact(&mut text)?;
            let text =
                text.strip_prefix("\u{feff}".as_bytes()).filter(|_| start == 0).unwrap_or(&text);
            let text = &text[text.iter().take_while(|it| **it == b'\n').count()..];
            let breaks = cells.as_slice().iter().filter(|it| **it == b'\n').count() as u64;
            let last = &cells[cells.len() - 1];
            ensure!(
                !last.ends_with(END),
                "a quote on line {} is never closed",
                end.line() - breaks
            );
            if let Some(last) = last.strip_suffix(b"\r").map(<[u8]>::to_vec) {
                cells.truncate(cells.len() - 1);
                cells.push_field(&last);
            }
            let (line, is_well_quoted) = (end.line() - 1 - breaks, is_well_quoted(&cells, text));
            // A later row's opening quote has closed it, and the rows between have become one cell.
            ensure!(is_well_quoted || breaks == 0, "a quote on line {line} is never closed");
            if cells.as_slice() != b"\0" && !is_blank(cells.as_slice()) {
                let lines = if breaks > 0 { text.into() } else { Vec::new() };
                return Ok(Some(Row { line, cells, is_well_quoted, lines }));
            }
        }
    }
}

impl Table {
    /// It takes two readers of the same file.
    pub(super) fn open(
        mut files: [impl BufRead + Send + 'static; 2],
        mapping: &Mapping,
        parameters: Vec<Parameter>,
    ) -> anyhow::Result<Self> {
        let key_name = mapping.key.as_deref().unwrap_or("key");
        let start = files[0].fill_buf()?;
        let splits_header = |delimiter: &u8| {
            let header = Rows::new([start; 2], *delimiter).next();
            let is_key = |cell: &[u8]| plain(&String::from_utf8_lossy(cell)) == plain(key_name);
            header.ok().flatten().is_some_and(|header| header.cells.iter().any(is_key))
        };
        let delimiter = b",;\t|".iter().copied().find(splits_header).unwrap_or(b',');
        let mut rows = Rows::new(files.map(|it| Box::new(it) as Box<dyn Read + Send>), delimiter);
        let Row { line, cells: header, .. } = rows.next()?.context("it is empty")?;
        let names = header.iter().map(|it| str::from_utf8(it).ok().filter(|it| !it.contains('\0')));
        let names: Vec<&str> = names.collect::<Option<_>>().context(SAVE_AS_UTF8)?;
        ensure!(
            !names.iter().any(|it| it.trim().contains('\r')),
            "its lines end in CR alone; save the file as \"CSV UTF-8\""
        );
        // Under the same name, a fixed row would pass for an equal one that has committed.
        ensure!(
            !names.contains(&REASON_COLUMNS[0]),
            "it is a file of refused rows. Fix them in the original file, and run that again; or \
             remove the first three columns here, and give a new --name"
        );
        let find = |name: &str| {
            let mut found = (0..names.len()).filter(|it| plain(names[*it]) == plain(name));
            let first = found.next();
            ensure!(found.next().is_none(), "line {line} has the column `{name}` twice");
            Ok(first)
        };
        let lacks = |name: &str, advice: &str| {
            format!(
                "the header on line {line}, `{}`, has no column `{name}`{advice}",
                names.join(",")
            )
        };
        let advice = ". Remove any lines above the header, or name the keys' column with --key";
        let key = find(key_name)?.with_context(|| lacks(key_name, advice))?;
        let id =
            mapping.id.as_ref().map(|it| find(it)?.with_context(|| lacks(it, ""))).transpose()?;
        let is_ignored = |name: &str| mapping.ignore.iter().any(|it| plain(it) == plain(name));
        let known = Vec::from_iter(parameters.iter().map(|it| &*it.name)).join(", ");
        let mut arguments = Vec::new();
        for parameter in parameters {
            let name = &parameter.name;
            match if is_ignored(name) { None } else { find(name)? } {
                Some(column) => {
                    arguments.push((column, Value::from(&**name).to_string(), parameter))
                }
                None => ensure!(!parameter.is_required, lacks(name, ", which the function needs")),
            }
        }
        let mut unnamed = Vec::new();
        for (column, name) in names.iter().enumerate() {
            let is_used =
                column == key || Some(column) == id || arguments.iter().any(|it| it.0 == column);
            match name.trim() {
                "" => unnamed.push(column),
                name => ensure!(
                    is_used || is_ignored(name),
                    "the column `{name}` is none of the function's arguments ({known}); rename it, or \
                     give --ignore '{name}'"
                ),
            }
        }
        Ok(Self { rows, delimiter, header, key, id, unnamed, arguments })
    }

    pub(super) fn next_row(&mut self) -> anyhow::Result<Option<Row>> {
        self.rows.next()
    }

    /// What is in the row's column of IDs, unless its cells may be in the wrong columns.
    pub(super) fn own_id(&self, row: &Row, mapping: &Mapping) -> Option<String> {
        let cell = row.cells.get(self.id?).filter(|_| self.flaw(row, mapping).is_none())?;
        String::from_utf8(cell.into()).ok()
    }

    pub(super) fn draft(&self, row: &Row, mapping: &Mapping) -> Result<Draft, Problem> {
        let flaw = self.flaw(row, mapping).or_else(|| self.doubt(&row.cells)).map(bad_record);
        match self.draft_of(&row.cells, mapping) {
            Ok(draft) => Ok(Draft { flaw, ..draft }),
            Err(problem) => Err(flaw.unwrap_or(problem)),
        }
    }

    /// Why its cells may not be those that its author meant.
    fn flaw(&self, row: &Row, mapping: &Mapping) -> Option<String> {
        if !row.is_well_quoted {
            let advice = "put it all in quotes, and double those inside";
            return Some(format!("a cell goes on after its closing quote; {advice}"));
        }
        if !self.has_right_width(&row.cells) {
            return Some(format!(
                "it has {} cells, and the header {}",
                row.cells.len(),
                self.header.len()
            ));
        }
        // Two stray quotes make one cell of the rows between them, and that is valid CSV.
        let mut lines = row.lines.split(|it| *it == b'\n');
        let first = lines.next()?.splitn(self.header.len(), |it| *it == self.delimiter);
        if !self.has_right_width(&first.collect()) {
            return None;
        }
        let (line, _) = (row.line + 1..).zip(lines).find(|(_, it)| self.is_row(it, mapping))?;
        let advice = "remove them, or if it belongs to the cell, use NDJSON";
        Some(format!("line {line} could be a row, but is inside this row's quotes; {advice}"))
    }

    fn doubt(&self, row: &ByteRecord) -> Option<String> {
        let mut arguments = self.arguments.iter().filter(|_| self.points_may_group());
        arguments.find_map(|(column, _, it)| it.doubt(str::from_utf8(row.get(*column)?).ok()?))
    }

    fn points_may_group(&self) -> bool {
        self.delimiter != b','
    }

    /// A separator too many or too few moves the cells after it, even if the last ones are empty.
    fn has_right_width(&self, row: &ByteRecord) -> bool {
        let width = self.header.len();
        row.len() <= width && (row.len()..width).all(|it| self.unnamed.contains(&it))
    }

    /// The line is read with its quotes and without, since any of them may be the stray one.
    fn is_row(&self, line: &[u8], mapping: &Mapping) -> bool {
        let quoted = Rows::new([line; 2], self.delimiter).next().ok().flatten().map(|it| it.cells);
        let line = Vec::from_iter(line.iter().copied().filter(|it| !b"\"\r".contains(it)));
        let cells = line.splitn(self.header.len(), |it| *it == self.delimiter).collect();
        let mut readings = quoted.into_iter().chain([cells]);
        readings.any(|it| self.has_right_width(&it) && self.draft_of(&it, mapping).is_ok())
    }

    fn draft_of(&self, row: &ByteRecord, mapping: &Mapping) -> Result<Draft, Problem> {
        let mut spare = self.unnamed.iter().copied().chain(self.header.len()..row.len());
        if spare.any(|column| row.get(column).is_some_and(|it| !is_blank(it))) {
            return Err(bad_record("a cell is in a column without a name; is a quote missing?"));
        }
        if *row == self.header {
            return Err(bad_record("it repeats the header"));
        }
        let cell = |column: usize| {
            str::from_utf8(row.get(column).unwrap_or_default())
                .map_err(|_| bad_record(SAVE_AS_UTF8))
        };
        let name = |column: usize, what: &str| match cell(column)? {
            "" => Err(bad_record(format!("its {what} is empty"))),
            text if text.trim() != text => {
                Err(bad_record(format!("its {what} has spaces around it")))
            }
            text if text.contains(char::is_control) => {
                Err(bad_record(format!("its {what} has a line break or another control character")))
            }
            text => Ok(text.to_owned()),
        };
        let (key, id) = (name(self.key, "key")?, self.id.map(|it| name(it, "ID")).transpose()?);
        if ["total", "totals", "subtotal", "grand total"]
            .iter()
            .any(|it| key.eq_ignore_ascii_case(it))
        {
            return Err(bad_record("it looks like a row of sums; if that is a key, use NDJSON"));
        }
        let mut json = String::from("{");
        for (column, name, parameter) in &self.arguments {
            let value =
                parameter.read(cell(*column)?, self.points_may_group()).map_err(bad_record)?;
            if let Some(value) = value {
                json.extend([if json.len() > 1 { "," } else { "" }, name, ":", &value]);
            }
        }
        json.push('}');
        let [entity, function] =
            [&mapping.entity, &mapping.function].map(|it| it.clone().unwrap_or_default());
        Ok(Draft { entity, key, function, arguments: canonical(json.as_bytes())?, id, flaw: None })
    }
}
