//! The `import` subcommand, which makes a call of each row of a CSV or NDJSON file.
//!
//! A row's request ID is a hash of its call, and a number that tells similar rows apart. Neither its line nor the
//! file's name counts, so a file may be fixed, sorted, extended or renamed between runs. An edit gives a row
//! another ID, and [`plan`] sees to it that such a row does not run again.

mod history;
mod own_ids;
mod plan;
mod renumbering;
mod row_id;
mod source;
mod unnoted;

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use epochwright_client::Problem;
use epochwright_engine::Application;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::Interval;

use self::history::History;
use self::plan::Plan;
use self::source::{Row, Rows, Source};
use super::Mapping;
use super::sender::{Chunk, Record, Refusal, Sender, patiently};
use super::table::REASON_COLUMNS;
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
    /// The file may lack rows that have run under this name. Every row needs an ID, and one whose ID was rewritten runs again
    #[arg(long)]
    partial: bool,
    /// Where to write the refused rows [default: FILE.refused.csv or FILE.refused.ndjson]
    #[arg(long, value_name = "FILE")]
    refused: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

fn read(
    source: &Source,
    mut plan: Plan,
    job: &str,
    out: &mpsc::Sender<Chunk<Row>>,
) -> anyhow::Result<()> {
    let (mut rows, mut chunk, mut chunk_bytes) = (source.rows()?, Vec::new(), 0);
    while let Some((origin, draft)) = rows.next()? {
        let bytes = origin.1.as_slice().len();
        let call = draft.and_then(|it| Ok((it.lane(), plan.call(job, it)?)));
        chunk.push(Record { origin, bytes, call });
        chunk_bytes += bytes;
        if chunk.len() >= TUNING.intake.chunk_records || chunk_bytes >= TUNING.intake.chunk_bytes {
            chunk_bytes = 0;
            if out.blocking_send(Ok(std::mem::take(&mut chunk))).is_err() {
                return Ok(());
            }
        }
    }
    out.blocking_send(Ok(chunk)).ok();
    Ok(())
}

/// The refused rows, in the format of the input. Each run writes them all again.
enum Refused {
    Csv(Box<csv::Writer<File>>),
    Ndjson(BufWriter<File>),
}

impl Refused {
    fn create(path: &Path, rows: &Rows) -> anyhow::Result<Self> {
        let file = File::create(path)?;
        let Rows::Csv(table, _) = rows else { return Ok(Self::Ndjson(BufWriter::new(file))) };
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

const AWAITS_NOTES: &str = "Waiting for the cluster to say which rows have run.";
const AWAITS_LISTING: &str = "Waiting for a worker to list the rows that have run. It reads them from \
                              a new checkpoint, so no row starts while the store is down or full.";

/// Prints the `notice` at each tick until the `step` is done.
async fn reporting<T>(ticks: &mut Interval, notice: &str, step: impl Future<Output = T>) -> T {
    let mut step = pin!(step);
    loop {
        tokio::select! {
            done = &mut step => return done,
            _ = ticks.tick() => eprintln!("{notice}"),
        }
    }
}

/// Fails unless every row committed, so that scripts can tell.
pub(crate) fn run(args: Args, application: &dyn Application) -> anyhow::Result<()> {
    let Args { file, mut mapping, partial, refused, cluster } = args;
    mapping.find_parameters(application)?;
    let unreadable = format!("cannot import {}", file.display());
    let (name, has_one_function) = (mapping.name.clone(), mapping.function.is_some());
    let source = Source::open(&file, mapping).context(unreadable.clone())?;
    let is_csv = matches!(source.rows().context(unreadable.clone())?, Rows::Csv(..));
    let extension = if is_csv { "refused.csv" } else { "refused.ndjson" };
    let path = refused.unwrap_or_else(|| file.with_added_extension(extension));
    let is_input =
        path.canonicalize().is_ok_and(|it| file.canonicalize().is_ok_and(|input| it == input));
    ensure!(!is_input, "--refused names the file that is to be imported");
    let unwritable = || format!("cannot write to {}; see --refused", path.display());
    super::runtime()?.block_on(async {
        let client = cluster.client_once_running().await?;
        let mut refusals = Refused::create(&path, &source.rows()?).with_context(unwritable)?;
        let job = format!("{}import:{name}", client.id_prefix());
        let (began, interval) = (Instant::now(), TUNING.remote.progress_interval);
        let mut ticks = tokio::time::interval_at((began + interval).into(), interval);
        let (mut history, mut aborted) = (History::new(client.clone(), job.clone()), Vec::new());
        let planning = async {
            reporting(&mut ticks, AWAITS_NOTES, history.catch_up()).await?;
            reporting(&mut ticks, AWAITS_LISTING, history.list()).await?;
            reporting(&mut ticks, AWAITS_NOTES, Plan::make(&mut history, &source, partial)).await
        };
        let plan = planning.await.context(unreadable.clone())?;
        // A token may allow the calls and nothing else.
        let first_epoch = patiently(|| client.status()).await.ok().and_then(|it| it["epoch"].as_i64());
        let mut sender = Sender::start(cluster.background_client()?, has_one_function, move |out| read(&source, plan, &job, out).context(unreadable));
        let (mut rows, mut earlier, mut refused, mut reported, mut first) = (0u64, 0u64, 0u64, 0, None);
        loop {
            tokio::select! {
                next = sender.next() => {
                    let Some((row, verdict)) = next? else { break };
                    rows += 1;
                    match verdict {
                        Ok(epoch) => earlier += u64::from(Some(epoch) <= first_epoch),
                        Err(Refusal { problem, aborted_request }) => {
                            aborted.extend(aborted_request);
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
        history.note_aborts(&aborted).await?;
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
