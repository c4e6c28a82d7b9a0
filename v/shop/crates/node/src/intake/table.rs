//! Reads a CSV file whose header names a function's arguments.

use std::io::{BufRead, Read};

use anyhow::{Context, bail, ensure};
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
    reader: csv::Reader<Box<dyn Read + Send>>,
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

/// The library lets the opening quote of a later row close a stray one, and the rows between them become
/// one cell. It drops only quotes, separators and line ends, so the row's length tells how many it had.
fn has_odd_quotes(row: &ByteRecord, breaks: u64, end: &csv::Position) -> bool {
    // The first row may have lost a byte order mark too.
    let Some(start) = row.position().filter(|it| it.byte() > 0) else { return false };
    let line_ends = end.line() - start.line() - breaks;
    let others = row.as_slice().iter().filter(|it| **it != b'"').count() + row.len() - 1;
    (end.byte() - start.byte() - line_ends - others as u64) % 2 == 1
}

/// The next row that is not blank, and the line on which it begins.
fn next_row(reader: &mut csv::Reader<impl Read>) -> anyhow::Result<Option<(u64, ByteRecord)>> {
    let mut row = ByteRecord::with_capacity(64, 8);
    while reader.read_byte_record(&mut row)? {
        let breaks = row.as_slice().iter().filter(|it| **it == b'\n').count() as u64;
        let last = &row[row.len() - 1];
        if last.ends_with(END) {
            bail!("a quote on line {} is never closed", reader.position().line() - breaks);
        }
        if breaks > 0 && has_odd_quotes(&row, breaks, reader.position()) {
            bail!("a quote on line {} is never closed", reader.position().line() - 1 - breaks);
        }
        if let Some(last) = last.strip_suffix(b"\r").map(<[u8]>::to_vec) {
            row.truncate(row.len() - 1);
            row.push_field(&last);
        }
        if row.as_slice() != b"\0" && !is_blank(row.as_slice()) {
            return Ok(Some((reader.position().line() - 1 - breaks, row)));
        }
    }
    Ok(None)
}

impl Table {
    pub(super) fn open(
        mut file: impl BufRead + Send + 'static,
        mapping: &Mapping,
        parameters: Vec<Parameter>,
    ) -> anyhow::Result<Self> {
        let key_name = mapping.key.as_deref().unwrap_or("key");
        // Rows end at LF, also after CR, because the library's count of lines is exact only then.
        let builder = |delimiter| {
            let mut builder = ReaderBuilder::new();
            builder.has_headers(false).flexible(true).terminator(Terminator::Any(b'\n'));
            builder.delimiter(delimiter);
            builder
        };
        let start = file.fill_buf()?;
        let splits_header = |delimiter: &u8| {
            let header = next_row(&mut builder(*delimiter).from_reader(start.chain(END)));
            let is_key = |cell: &[u8]| plain(&String::from_utf8_lossy(cell)) == plain(key_name);
            header.ok().flatten().is_some_and(|(_, header)| header.iter().any(is_key))
        };
        let delimiter = b",;\t|".iter().copied().find(splits_header).unwrap_or(b',');
        let mut reader = builder(delimiter).from_reader(Box::new(file.chain(END)) as Box<_>);
        let (line, header) = next_row(&mut reader)?.context("it is empty")?;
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
        Ok(Self { reader, delimiter, header, key, id, unnamed, arguments })
    }

    pub(super) fn next_row(&mut self) -> anyhow::Result<Option<(u64, ByteRecord)>> {
        next_row(&mut self.reader)
    }

    pub(super) fn draft(&self, row: &ByteRecord, mapping: &Mapping) -> Result<Draft, Problem> {
        let width = self.header.len();
        let mut spare = self.unnamed.iter().copied().chain(width..row.len());
        if spare.any(|column| row.get(column).is_some_and(|it| !is_blank(it))) {
            return Err(bad_record("a cell is in a column without a name; is a quote missing?"));
        }
        if *row == self.header {
            return Err(bad_record("it repeats the header"));
        }
        let cell = |column: usize| {
            let short =
                || bad_record(format!("it has {} cells, and the header {width}", row.len()));
            str::from_utf8(row.get(column).ok_or_else(short)?).map_err(|_| bad_record(SAVE_AS_UTF8))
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
                parameter.read(cell(*column)?, self.delimiter != b',').map_err(bad_record)?;
            if let Some(value) = value {
                json.extend([if json.len() > 1 { "," } else { "" }, name, ":", &value]);
            }
        }
        json.push('}');
        let [entity, function] =
            [&mapping.entity, &mapping.function].map(|it| it.clone().unwrap_or_default());
        Ok(Draft { entity, key, function, arguments: canonical(json.as_bytes())?, id })
    }
}
