//! The `export` command, which prints the entities of some types from one checkpoint.
//!
//! The workers only take that checkpoint and keep it. The command reads it from the store, a few
//! partitions at a time, and decodes the fields with its own copy of the application.

mod parquet;

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use epochwright_cluster::version_hash;
use epochwright_engine::{Application, Exporter, Partition, PartitionId};
use epochwright_snapshot::{Error, Snapshots};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::remote::{ClusterArgs, Pinned, position_line, with_retries};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The entity types. With several, each line names its type
    #[arg(long, value_name = "TYPE,...", value_delimiter = ',', required = true)]
    entity: Vec<String>,
    /// Only the entities whose keys begin with this
    #[arg(long, default_value = "", hide_default_value = true, allow_hyphen_values = true)]
    prefix: String,
    /// Add each entity's pending timers, and list the entities that have nothing else
    #[arg(long)]
    timers: bool,
    /// Write the entities to this file, and print only the position
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// Write TYPE.parquet for each type into this folder, and print only the position
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["to", "timers"])]
    parquet: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

struct Export {
    exporter: Exporter,
    /// A member with which each line begins.
    label: Option<String>,
    with_timers: bool,
}

pub(crate) fn run(args: Args, application: Arc<dyn Application>) -> anyhow::Result<()> {
    let mut exporters = Vec::new();
    for (index, entity) in args.entity.iter().enumerate() {
        ensure!(!args.entity[..index].contains(entity), "--entity names `{entity}` twice");
        exporters
            .push(Exporter::new(Arc::clone(&application), entity).map_err(anyhow::Error::msg)?);
    }
    let mut output = Output::open(args.to.as_deref())?;
    // For each type its file, and a file without a name that holds its lines meanwhile.
    let mut tables = Vec::new();
    if let Some(folder) = &args.parquet {
        epochwright_disk::create_folder(folder)
            .with_context(|| format!("cannot make {}", folder.display()))?;
        for entity in &args.entity {
            let table = Output::open(Some(&folder.join(format!("{entity}.parquet"))))?;
            tables.push((table, tempfile::tempfile_in(folder)?));
        }
    }
    let names_types = args.entity.len() > 1 && tables.is_empty();
    let position = args.cluster.with_few_threads().run(async |cluster| {
        let snapshots = cluster.snapshots().await?;
        let pinned = cluster.pin_checkpoint().await?;
        let version = pinned.control.last_cut().map(|cut| cut.application);
        let written = async {
            // Any other would print its own defaults, and what its own conversions make.
            ensure!(
                version == Some(version_hash(application.version())),
                "run `export` with the version that the workers run"
            );
            let mut lost = Vec::new();
            for (index, (entity, exporter)) in args.entity.iter().zip(exporters).enumerate() {
                let label = names_types
                    .then(|| format!(r#""entity":{},"#, serde_json::Value::from(&**entity)));
                let export = Export { exporter, label, with_timers: args.timers };
                let out: &mut dyn Write = match tables.get_mut(index) {
                    Some((_, lines)) => lines,
                    None => &mut output.writer,
                };
                let keys = Arc::new(export).write(&snapshots, &pinned, &args.prefix, out).await?;
                lost.extend(
                    keys.into_iter().map(|(key, damage)| (format!("{entity}/{key}"), damage)),
                );
            }
            lost.iter().for_each(|(entity, _)| {
                eprintln!("{entity} is left out, since a large value is lost.")
            });
            if let Some((_, damage)) = lost.first() {
                return Err(explain(damage.clone()).context(format!(
                    "{} entities cannot be read; an export to standard output has all the others",
                    lost.len()
                )));
            }
            anyhow::Ok(())
        };
        let written = written.await;
        pinned.lease.release().await;
        written.map(|()| position_line(&pinned.checkpoint))
    });
    let finished = position.and_then(|position| {
        for ((table, lines), entity) in tables.iter_mut().zip(&args.entity) {
            let declared = application.describe().fields.remove(entity).unwrap_or_default();
            parquet::write(lines, &declared, &position, &mut table.writer)
                .context("cannot write Parquet")?;
        }
        tables.iter_mut().try_for_each(|(table, _)| table.finish())?;
        output.finish()?;
        Ok(writeln!(io::stdout(), "{position}")?)
    });
    // A reader such as `head` has seen enough.
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    finished.or_else(
        |error| if error.downcast_ref().is_some_and(is_closed) { Ok(()) } else { Err(error) },
    )
}

impl Export {
    /// Returns the keys of the entities that have lost a large value, each with the damage.
    async fn write(
        self: Arc<Self>,
        snapshots: &Snapshots,
        pinned: &Pinned,
        prefix: &str,
        out: &mut dyn Write,
    ) -> anyhow::Result<Vec<(String, Error)>> {
        let reader =
            with_retries(|| snapshots.reader(&pinned.checkpoint)).await.map_err(explain)?;
        let selection = self.exporter.select(prefix);
        let groups = reader.groups(&selection, 0);
        let largest = groups.iter().map(|(_, bytes)| *bytes).max().unwrap_or(0);
        let parallel = (TUNING.remote.export_bytes / largest.max(1)).max(1) as usize;
        let lost = Mutex::new(Vec::new());
        let encode = async |ids: Vec<PartitionId>| {
            let partitions = match with_retries(|| reader.load(&ids, &selection)).await {
                Err(damage) if !damage.is_transient() => {
                    let surviving = with_retries(|| reader.load_surviving(&ids, &selection));
                    let (partitions, keys) = surviving.await.map_err(explain)?;
                    lost.lock().extend(keys.into_iter().map(|key| (key, damage.clone())));
                    partitions
                }
                loaded => loaded.map_err(explain)?,
            };
            let encodings = partitions.into_iter().map(|partition| {
                let export = Arc::clone(&self);
                spawn_blocking(move || export.encode(&partition))
            });
            try_join_all(encodings).await?.into_iter().collect::<anyhow::Result<Vec<_>>>()
        };
        let mut encoded = stream::iter(groups).map(|(ids, _)| encode(ids)).buffered(parallel);

        let (began, total) = (Instant::now(), pinned.checkpoint.view.placement.owners.len());
        let (mut entities, mut partitions, mut reported) = (0, 0, began);
        while let Some(group) = encoded.try_next().await? {
            for (count, lines) in group {
                out.write_all(&lines)?;
                (entities, partitions) = (entities + count, partitions + 1);
            }
            if reported.elapsed() >= TUNING.remote.progress_interval {
                reported = Instant::now();
                eprintln!("{entities} entities so far, from {partitions} of {total} partitions.");
            }
        }
        eprintln!("Exported {entities} entities in {:.1?}.", began.elapsed());
        Ok(std::mem::take(&mut *lost.lock()))
    }

    /// Returns the number of entities, and their lines.
    fn encode(&self, partition: &Partition) -> anyhow::Result<(usize, Vec<u8>)> {
        let (mut entities, mut lines) = (Exporter::entities(partition, usize::MAX), Vec::new());
        entities.retain(|entity| self.with_timers || entity.exists());
        for entity in &entities {
            let start = lines.len() + 1;
            self.exporter
                .write(entity, self.with_timers, &mut lines)
                .map_err(anyhow::Error::msg)?;
            if let Some(label) = &self.label {
                lines.splice(start..start, label.bytes());
            }
            lines.push(b'\n');
        }
        Ok((entities.len(), lines))
    }
}

fn explain(error: Error) -> anyhow::Error {
    let advice = match error {
        Error::Missing { .. } => {
            "the checkpoint is no longer whole. It is kept for only half a minute while this command \
             is paused or cannot reach the log; run it again"
        }
        _ => "cannot read the checkpoint",
    };
    anyhow::Error::new(error).context(advice)
}

/// Standard output or a file. A file gets its name only once it is complete.
struct Output {
    writer: Box<dyn Write + Send>,
    unfinished: Option<(File, PathBuf, PathBuf)>,
}

impl Output {
    fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        let Some(path) = path else {
            return Ok(Self { writer: Box::new(io::stdout()), unfinished: None });
        };
        let cannot_write = |path: &Path| format!("cannot write to {}", path.display());
        let create = |path: &Path| File::create(path).with_context(|| cannot_write(path));
        // A pipe, a device or a link must not be replaced. The file that a link leads to may be.
        if path.metadata().is_ok_and(|it| !it.is_file()) || names_a_descriptor(path) {
            return Ok(Self { writer: Box::new(create(path)?), unfinished: None });
        }
        let path = links(path).last().expect("it starts with the path");
        // Two exports to one file must not write into the same draft.
        let partial = path.with_added_extension("partial");
        let file = File::options().append(true).create(true).open(&partial);
        let file = file.with_context(|| cannot_write(&partial))?;
        let is_ours = !matches!(file.try_lock(), Err(TryLockError::WouldBlock))
            && partial
                .metadata()
                .is_ok_and(|it| file.metadata().is_ok_and(|ours| ours.ino() == it.ino()));
        ensure!(is_ours, "another export is writing to {}", path.display());
        file.set_len(0)?;
        Ok(Self { writer: Box::new(file.try_clone()?), unfinished: Some((file, partial, path)) })
    }

    fn finish(&mut self) -> io::Result<()> {
        if let Some((file, partial, path)) = &self.unfinished {
            epochwright_disk::publish(file, partial, path)?;
        }
        self.unfinished = None;
        self.writer.flush()
    }
}

/// `path`, and each path that it leads to through symbolic links, of which Linux follows 40.
fn links(path: &Path) -> impl Iterator<Item = PathBuf> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), follow).take(40)
}

/// Whether it is a name such as `/dev/stdout`, for a file that is open already.
fn names_a_descriptor(path: &Path) -> bool {
    links(path).filter_map(|it| it.parent()?.canonicalize().ok()).any(|it| it.starts_with("/proc"))
}

impl Drop for Output {
    fn drop(&mut self) {
        if let Some((_, partial, _)) = &self.unfinished {
            fs::remove_file(partial).ok();
        }
    }
}
