//! The `restore` command. It fills an empty store, and then gives an empty log its
//! [first record](RestorePoint::first_record).
//!
//! With `--dir` there is no log yet, so the first `up` does the second half: see
//! [`epochwright_local::restore`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use epochwright_cluster::{ControlLog, ControlRecord, RestorePoint, version_hash};
use epochwright_engine::Application;
use epochwright_local::Process;
use epochwright_local::restore::RestoreTarget;
use epochwright_log::{Log, LogAddress, Stream};
use epochwright_snapshot::backup::{Backup, Backups, CHOICE};
use epochwright_snapshot::{Listed, ObjectStore, Part, Snapshots, StoreAddress, TokioSpawner};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::place::{Place, open_with_retries};
use super::{Source, block_on, describe, print_position, with_progress};
use crate::remote::{Addresses, until_available};
use crate::tuning::TUNING;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
    /// A new folder, in which `up` will then run the restored cluster
    #[arg(long, required_unless_present = "log")]
    dir: Option<PathBuf>,
    /// An empty log, for nodes that will be started separately, after the restore
    #[arg(long, requires = "store", conflicts_with = "dir")]
    log: Option<LogAddress>,
    /// An empty store for them
    #[arg(long, requires = "log")]
    store: Option<StoreAddress>,
    /// The new cluster's credentials, if its log needs them
    #[arg(long, env = "EPOCHWRIGHT_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

pub(crate) fn run(args: Args, application: &dyn Application) -> anyhow::Result<()> {
    let Args { source, dir, log, store, credentials } = args;
    block_on(async {
        let ((backups, backup), began) = (choose(&source, store.as_ref()).await?, Instant::now());
        match super::ensure_whole(&backup) {
            Err(loss) if source.backup.is_some() => eprintln!("Note that {loss}."),
            whole => whole?,
        }
        eprintln!("Restoring {}.", describe(&backup));
        let next_step = if let Some((log, store)) = log.zip(store) {
            into_log_and_store(&source, &backups, &backup, &Addresses { log, store, credentials })
                .await?;
            "Now start the nodes".to_owned()
        } else {
            let dir = dir.expect("it is required without a log");
            into_folder(&backups, &backup, &dir).await?;
            format!("Now run `up --dir {}`", dir.display())
        };
        eprintln!("The restore took {:.1?}. {next_step}.", began.elapsed());
        if backup.point.schema.last_version() != Some(version_hash(application.version())) {
            eprintln!(
                "Another version of the application stored this state. The workers will check that \
                 they can read it before they write anything. Unless `up` starts them, they wait \
                 until you run this version's `upgrade`."
            );
        }
        print_position(&backup);
        Ok(())
    })
}

/// The start of the name of the object that says which backup these options have meant.
fn choice(source: &Source) -> String {
    let options =
        format!("{} {:?} {:?}", source.from, source.backup, source.until.as_ref().map(|it| &it.1));
    format!("{CHOICE}{:016x}-", xxhash_rust::xxh3::xxh3_64(options.as_bytes()))
}

/// "The newest" and "10 minutes ago" change their meaning. If they have since an earlier run began to fill
/// the store, only the operator knows which backup is wanted.
async fn choose(
    source: &Source,
    store: Option<&StoreAddress>,
) -> anyhow::Result<(Backups, Backup)> {
    let (backups, backup) = source.open().await?;
    if let Some(store) = store.filter(|it| it.folder().is_none_or(Path::exists)) {
        let (listed, choice) = (open_with_retries(store)?.list().await?, choice(source));
        let numbers = listed.iter().filter_map(|it| it.name.strip_prefix(&choice)?.parse().ok());
        let now = backup.name.number;
        if let Some(earlier) = numbers.min().filter(|it: &u64| *it != now) {
            bail!(
                "these options now mean backup {now}, but an earlier run began to restore backup \
                 {earlier} into this store. To go on with that one, give `--backup {earlier}` and no \
                 `--until`. For backup {now}, use an empty store and a log that was never used"
            );
        }
    }
    Ok((backups, backup))
}

async fn into_folder(backups: &Backups, backup: &Backup, dir: &Path) -> anyhow::Result<()> {
    let target = RestoreTarget::prepare(dir, backup.point.placement.owners.len() as u32)?;
    let Place(store) = Place::folder(&target.store()).map_err(anyhow::Error::msg)?;
    fill_store(backups, backup, &store, rand::random()).await?;
    target.mark_filled()
}

async fn into_log_and_store(
    source: &Source,
    backups: &Backups,
    backup: &Backup,
    addresses: &Addresses,
) -> anyhow::Result<()> {
    let connecting = async {
        let log = addresses.connect_log().await?;
        let is_finished = is_finished(&*log, &addresses.store, backup).await?;
        if !is_finished {
            ensure_empty(&*log).await?;
        }
        anyhow::Ok((!is_finished).then_some(log))
    };
    let log = timeout(TUNING.remote.outage_timeout, connecting).await;
    let Some(log) = log.context("the log does not answer")?? else { return Ok(()) };
    let store = open_with_retries(&addresses.store)?;
    if store.list().await?.is_empty() {
        store.put(&format!("{}{}", choice(source), backup.name.number), Bytes::new()).await?;
    }
    let point = fill_store(backups, backup, &addresses.store, log.topics().identity()).await?;
    let begun = timeout(TUNING.remote.outage_timeout, begin_log(&*log, &point)).await;
    begun.context("the store is restored, but the log does not answer; run this command again")?
}

async fn fill_store(
    backups: &Backups,
    backup: &Backup,
    store: &StoreAddress,
    log: u64,
) -> anyhow::Result<RestorePoint> {
    let target = snapshots(open_with_retries(store)?);
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let filled = with_progress(backups, backups.restore(backup, &target, log, now)).await;
    filled.with_context(|| format!("cannot restore into {store}"))
}

/// Whether an earlier run has done all of this restore, perhaps without learning so, and no node has
/// written to the control log since.
async fn is_finished(log: &dyn Log, store: &StoreAddress, backup: &Backup) -> anyhow::Result<bool> {
    let bounds = until_available(|| log.bounds(Stream::Control)).await?;
    if bounds.start > 0 || bounds.is_empty() || store.folder().is_some_and(|it| !it.exists()) {
        return Ok(false);
    }
    let point = match snapshots(open_with_retries(store)?).restore_point().await {
        Ok(point) if point == backup.point.restored_at(point.epoch) => point,
        Err(error) if error.is_transient() => return Err(error.into()),
        _ => return Ok(false),
    };
    let ours = &point.first_record(log.shards()).encode();
    let has_only_ours = || {
        let records = log.read(Stream::Control, 0).take(bounds.end as usize);
        records.try_all(move |record| std::future::ready(record.bytes == *ours))
    };
    Ok(until_available(has_only_ours).await?)
}

/// Old input would run again, and old events would be mistaken for the restored cluster's.
async fn ensure_empty(log: &dyn Log) -> anyhow::Result<()> {
    const ADVICE: &str =
        "a restore needs a log that was never used, and never overwrites a cluster";
    for stream in [Stream::Control].into_iter().chain((0..log.shards()).map(Stream::Shard)) {
        let end = until_available(|| log.bounds(stream)).await?.end;
        ensure!(end == 0, "the log's stream `{stream}` has had records; {ADVICE}");
    }
    let topics = log.topics();
    if let Some(topic) = until_available(|| topics.names()).await?.first() {
        bail!("the log has events of the topic `{topic}`; {ADVICE}");
    }
    Ok(())
}

/// May be repeated, since the log accepts only the first such record.
async fn begin_log(log: &dyn Log, point: &RestorePoint) -> anyhow::Result<()> {
    let record = Bytes::from(point.first_record(log.shards()).encode());
    let ours = until_available(|| log.append(Stream::Control, record.clone())).await?;
    let (mut control, mut records) = (ControlLog::default(), log.read(Stream::Control, 0));
    while control.next_offset() <= ours {
        let record = records.try_next().await?.context("the log has ended")?;
        control.accept(record.offset, &ControlRecord::decode(&record.bytes)?);
    }
    ensure!(
        control.view().is_some_and(|view| view.secret == point.secret)
            && control.checkpoint().is_some_and(|it| it.epoch >= point.epoch),
        "another cluster has begun in the log meanwhile. Stop all its nodes, and restore into a new \
         log and an empty store"
    );
    Ok(())
}

/// The part of `restore --dir` that is left to `up`, once its log and its store are running.
pub(crate) fn finish_for_up(worker: &Process, filled: &Path) -> anyhow::Result<()> {
    block_on(async {
        let addresses = Addresses::of(worker)?;
        let store = open_with_retries(&addresses.store)?;
        if addresses.store.folder() != Some(filled) {
            let Place(filled) = Place::folder(filled).map_err(anyhow::Error::msg)?;
            copy_all(&*open_with_retries(&filled)?, &*store).await?;
        }
        let point = snapshots(store).restore_point().await?;
        begin_log(&*addresses.connect_log().await?, &point).await
    })
}

async fn copy_all(from: &dyn ObjectStore, to: &dyn ObjectStore) -> anyhow::Result<()> {
    let copy = async |Listed { name, bytes }| {
        to.put(&name, from.get(&name, Part::Last(u64::max(bytes, 1))).await?).await
    };
    let copies = stream::iter(from.list().await?).map(copy);
    Ok(copies.buffer_unordered(TUNING.backup.parallel_moves).try_collect().await?)
}

fn snapshots(store: Arc<dyn ObjectStore>) -> Snapshots {
    Snapshots::new(store, Arc::new(TokioSpawner), Default::default())
}
