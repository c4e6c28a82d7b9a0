//! The `import` subcommand, which makes a call of each row of a CSV or NDJSON file.
//!
//! A row's request ID is a hash of its call without its spelling, and the number of equal calls before it. Neither its line nor
//! the file's name counts, so a file may be fixed, sorted, extended or renamed between runs.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use csv::ByteRecord;
use epochwright_client::{Error, Problem};
use epochwright_engine::Application;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::sync::mpsc;

use super::sender::{Chunk, Record, Sender};
use super::table::{REASON_COLUMNS, Table};
use super::{Draft, Mapping, canonical, cells};
use crate::client_commands::Cluster;
use crate::tuning::TUNING;

#[derive(clap::Args)]
#[command(
    after_help = "Example: import top-ups.csv --name march --entity wallet --function deposit"
)]
pub(crate) struct Args {
    /// A CSV file with a header, or NDJSON if its name ends in .ndjson, .jsonl or .json
    file: PathBuf,
    #[command(flatten)]
    mapping: Mapping,
    /// Where to write the refused rows [default: FILE.refused.csv or FILE.refused.ndjson]
    #[arg(long, value_name = "FILE")]
    refused: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

/// A line's number, and its cells. A line of NDJSON is one cell.
type Row = (u64, ByteRecord);

enum Source {
    Csv(Box<Table>),
    Ndjson { file: BufReader<File>, line: u64 },
}

impl Source {
    fn open(path: &Path, mapping: &Mapping) -> anyhow::Result<Self> {
        let mut file = BufReader::with_capacity(1 << 16, File::open(path)?);
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        if ["ndjson", "jsonl", "json"].iter().any(|it| extension == *it) {
            if file.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
                file.consume(3);
            }
            let start = file.fill_buf()?.trim_ascii_start();
            ensure!(!start.iter().take(4).any(|it| *it == 0), "it is not UTF-8 text");
            ensure!(!start.starts_with(b"["), "it is a JSON array; write one object on each line");
            return Ok(Self::Ndjson { file, line: 0 });
        }
        ensure!(mapping.function.is_some(), "a CSV file needs --entity and --function");
        let parameters = mapping.parameters.clone().context("the function has no description")?;
        Ok(Self::Csv(Box::new(Table::open(file, mapping, parameters)?)))
    }

    fn next(&mut self, mapping: &Mapping) -> anyhow::Result<Option<(Row, Result<Draft, Problem>)>> {
        match self {
            Self::Csv(table) => Ok(table.next_row()?.map(|row| {
                let draft = table.draft(&row.1, mapping);
                (row, draft)
            })),
            Self::Ndjson { file, line } => loop {
                let mut text = Vec::new();
                if file.read_until(b'\n', &mut text)? == 0 {
                    return Ok(None);
                }
                *line += 1;
                if let text @ [_, ..] = text.trim_ascii() {
                    return Ok(Some((
                        (*line, ByteRecord::from(vec![text])),
                        mapping.read_json(text, None),
                    )));
                }
            },
        }
    }

    fn read(
        mut self,
        mapping: &Mapping,
        job: &str,
        out: &mpsc::Sender<Chunk<Row>>,
    ) -> anyhow::Result<()> {
        // For each hash its count, and a hash of the rows' spelling, which is 0 once they have several.
        let mut seen = HashMap::<[u8; 16], (u32, u32)>::new();
        let mut place = |Draft { entity, key, function, arguments, .. }: &Draft,
                         is_doubtful: &mut bool| {
            let call = (entity, key, function, essence(arguments));
            let call = serde_json::to_vec(&call).expect("it is JSON");
            // Should two calls ever share a hash, their numbers still differ.
            let hash = xxhash_rust::xxh3::xxh3_128(&call);
            let spelling = xxhash_rust::xxh3::xxh3_64(arguments.get().as_bytes()) as u32 | 1;
            let (number, shared) = seen.entry(hash.to_le_bytes()).or_insert((0, spelling));
            if *shared != spelling {
                (*shared, *is_doubtful) = (0, true);
            }
            *number += 1;
            format!("{hash:032x}:{number}")
        };
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        let end = loop {
            let (origin, draft) = match self.next(mapping) {
                Ok(Some(row)) => row,
                end => break end.map(drop),
            };
            let bytes = origin.1.as_slice().len();
            let mut is_doubtful = false;
            let place = |draft: &Draft| place(draft, &mut is_doubtful);
            let call = draft.and_then(|it| Ok((it.lane(), it.into_call(job, place)?)));
            chunk.push(Record { origin, bytes, is_doubtful, call });
            chunk_bytes += bytes;
            if chunk.len() >= TUNING.intake.chunk_records
                || chunk_bytes >= TUNING.intake.chunk_bytes
            {
                chunk_bytes = 0;
                if out.blocking_send(Ok(std::mem::take(&mut chunk))).is_err() {
                    return Ok(());
                }
            }
        };
        out.blocking_send(Ok(chunk)).ok();
        end
    }
}

/// Arguments that are the same for every spelling of one row. Should an earlier run have sent another
/// spelling, the cluster answers `id_reused`, and the row does not run again.
fn essence(arguments: &RawValue) -> Box<RawValue> {
    let members: BTreeMap<String, &RawValue> =
        serde_json::from_str(arguments.get()).unwrap_or_default();
    let member = |(name, value): (String, &RawValue)| {
        Some(format!("{}:{}", json!(name), cells::essence(value.get())?))
    };
    let members = Vec::from_iter(members.into_iter().filter_map(member)).join(",");
    // A text may look like a number that is too large to be one.
    canonical(format!("{{{members}}}").as_bytes()).unwrap_or_else(|_| arguments.to_owned())
}

/// The refused rows, in the format of the input. Each run writes them all again.
enum Refused {
    Csv(Box<csv::Writer<File>>),
    Ndjson(BufWriter<File>),
}

impl Refused {
    fn create(path: &Path, source: &Source) -> anyhow::Result<Self> {
        let file = File::create(path)?;
        let Source::Csv(table) = source else { return Ok(Self::Ndjson(BufWriter::new(file))) };
        let mut writer =
            csv::WriterBuilder::new().flexible(true).delimiter(table.delimiter).from_writer(file);
        writer.write_record(REASON_COLUMNS.map(str::as_bytes).into_iter().chain(&table.header))?;
        Ok(Self::Csv(Box::new(writer)))
    }

    fn write(
        &mut self,
        (line, row): &Row,
        Problem { code, message }: &Problem,
    ) -> anyhow::Result<()> {
        match self {
            Self::Csv(writer) => {
                let line = line.to_string();
                writer.write_record(
                    [&line, code, message].map(String::as_bytes).into_iter().chain(row),
                )?;
            }
            Self::Ndjson(writer) => {
                let row = String::from_utf8_lossy(row.as_slice());
                writeln!(
                    writer,
                    "{}",
                    json!({"line": line, "code": code, "message": message, "row": row})
                )?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        match self {
            Self::Csv(writer) => writer.flush(),
            Self::Ndjson(writer) => writer.flush(),
        }
    }
}

/// Fails unless every row committed, so that scripts can tell.
pub(crate) fn run(args: Args, application: &dyn Application) -> anyhow::Result<()> {
    let Args { file, mut mapping, refused, cluster } = args;
    mapping.find_parameters(application)?;
    let unreadable = format!("cannot import {}", file.display());
    let source = Source::open(&file, &mapping).context(unreadable.clone())?;
    let extension = if matches!(source, Source::Csv(_)) { "refused.csv" } else { "refused.ndjson" };
    let path = refused.unwrap_or_else(|| file.with_added_extension(extension));
    let is_input =
        path.canonicalize().is_ok_and(|it| file.canonicalize().is_ok_and(|input| it == input));
    ensure!(!is_input, "--refused names the file that is to be imported");
    let unwritable = || format!("cannot write to {}; see --refused", path.display());
    super::runtime()?.block_on(async {
        let client = cluster.client()?;
        let first_epoch = match client.status().await {
            Ok(status) => status["epoch"].as_i64(),
            // A token may allow the calls and nothing else.
            Err(Error::Rejected(_)) => None,
            Err(error) => return Err(anyhow!("{error}; name the cluster with --dir or --gateways")),
        };
        let mut refusals = Refused::create(&path, &source).with_context(unwritable)?;
        let job = format!("{}import:{}", client.id_prefix(), mapping.name);
        let mut sender = Sender::start(client, move |out| source.read(&mapping, &job, out).context(unreadable));
        let (began, interval) = (Instant::now(), TUNING.remote.progress_interval);
        let mut ticks = tokio::time::interval_at((began + interval).into(), interval);
        let (mut rows, mut earlier, mut refused, mut reported, mut first) = (0u64, 0u64, 0u64, 0, None);
        loop {
            tokio::select! {
                next = sender.next() => {
                    let Some((row, verdict)) = next? else { break };
                    rows += 1;
                    match verdict {
                        Ok(epoch) => earlier += u64::from(Some(epoch) <= first_epoch),
                        Err(problem) => {
                            refused += 1;
                            refusals.write(&row, &problem).with_context(unwritable)?;
                            first.get_or_insert_with(|| format!("line {}: {problem}", row.0));
                        }
                    }
                }
                _ = ticks.tick() => {
                    let waiting = if rows == reported { " Waiting for the cluster." } else { "" };
                    eprintln!("{rows} rows so far, of which {refused} were refused.{waiting}");
                    reported = rows;
                    refusals.flush().with_context(unwritable)?;
                }
            }
        }
        refusals.flush().with_context(unwritable)?;
        let (committed, took) = (rows - refused, began.elapsed());
        println!("{rows} rows in {took:.1?}: {committed} committed ({earlier} of them by an earlier run), {refused} refused.");
        match first {
            Some(first) => Err(anyhow!("{} has the refused rows. The first is on {first}", path.display())),
            None if path.symlink_metadata().is_ok_and(|it| it.is_file()) => match std::fs::remove_file(&path) {
                // Another run of the same file may be finishing too.
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
                _ => Ok(()),
            },
            None => Ok(()),
        }
    })
}
