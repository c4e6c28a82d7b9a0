//! The `backup` command, with `backup list` and `backup verify`.
//!
//! A backup pins a fresh checkpoint with a lease, and copies it from the store at a limited rate. The
//! workers do nothing for it but keep that checkpoint, and the lease expires if the command dies.
//! [`epochwright_snapshot::backup`] has the format and its rules.

mod follow;
mod metrics;
mod moment;
mod place;
pub(crate) mod restore;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use epochwright_cluster::RestorePoint;
use epochwright_snapshot::backup::{
    Backup, BackupError, Backups, Flaws, Keep, Progress, Pruned, Trust,
};
use epochwright_snapshot::{Error, Snapshots, TokioSpawner};
use jiff::Timestamp;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use self::follow::{FollowArgs, Follower};
use self::place::{Place, open_with_retries};
use crate::paced_store::PacedStore;
use crate::remote::{Cluster, ClusterArgs, Pinned, position_line};
use crate::tuning::TUNING;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// A folder, or s3://BUCKET/PREFIX. Only what its earlier backups lack is copied
    #[arg(long, required = true, value_name = "PLACE")]
    to: Option<Place>,
    /// Afterwards, remove all but the newest N backups from there [default: remove nothing]
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    /// Remove the backups that no restore to a moment within this time needs, such as 24h or 7days
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "keep")]
    keep_for: Option<Duration>,
    /// Read at most this many MB a second from the cluster's store; 0 is no limit [default: 40, but
    /// with --follow none after the first backup]
    #[arg(long, value_name = "MB")]
    max_rate: Option<u32>,
    #[command(flatten)]
    following: FollowArgs,
    /// Has no effect, since every backup checks the files that it shares, and copies damaged ones again
    #[arg(long, hide = true)]
    repair: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the backups in a place
    List {
        /// A folder, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "PLACE")]
        from: Place,
    },
    /// Read every byte of a backup, and check it
    Verify(Source),
}

/// One backup.
#[derive(clap::Args)]
struct Source {
    /// The folder with the backups, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: Place,
    /// The backup's number, as `backup list` shows it [default: the newest complete one]
    #[arg(long, value_name = "N")]
    backup: Option<u64>,
    /// The last backup before this time, such as "2027-01-08 14:03 UTC", 14:03:20 or "10 minutes ago".
    /// It must be at most 10 s older. Without a zone, the time is this machine's
    #[arg(long, value_name = "TIME", value_parser = moment::parse, conflicts_with = "backup", allow_hyphen_values = true)]
    until: Option<(Timestamp, String)>,
}

impl Source {
    async fn open(&self) -> anyhow::Result<(Backups, Backup)> {
        let backups = self.from.open_existing()?;
        let backup = match self.until {
            Some((until, _)) => open_until(&backups, until).await,
            None => backups.open(self.backup).await.map_err(Into::into),
        };
        Ok((backups, backup.with_context(|| format!("in {}", self.from))?))
    }
}

async fn open_until(backups: &Backups, until: Timestamp) -> anyhow::Result<Backup> {
    let micros = u64::try_from(until.as_microsecond()).unwrap_or(0);
    let backup = backups.open_near(micros, TUNING.backup.max_lag).await?;
    let (backup_is, number) = (describe(&backup), backup.name.number);
    let Some(gap) = micros.checked_sub(backup.point.time).map(Duration::from_micros) else {
        bail!("no backup is as old as {until:.3}; the oldest is {backup_is}");
    };
    ensure!(
        gap <= TUNING.backup.max_lag,
        "no backup is from the {:?} before {until:.3}. The last one before is {backup_is}, which is {} \
         older. To take that one, give `--backup {number}` instead",
        TUNING.backup.max_lag,
        humantime::format_duration(Duration::from_secs(gap.as_secs()))
    );
    eprintln!("Backup {number} has the state of {gap:.1?} before {until:.3}.");
    Ok(backup)
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let Args { command, cluster, to, keep, keep_for, max_rate, following, repair: _ } = args;
    let to = match command {
        Some(Command::List { from }) => return block_on(list(&from)),
        Some(Command::Verify(source)) => return block_on(verify(&source)),
        None => to.expect("it is required without a subcommand"),
    };
    let keep = keep.map(Keep::Newest).or(keep_for.map(Keep::For));
    if following.follow {
        return Follower::new(to, keep, max_rate).run(cluster, following);
    }
    cluster.run(async |cluster| {
        let (backups, began) = (to.open()?, Instant::now());
        let taking = async {
            let rate = max_rate.unwrap_or(TUNING.backup.megabytes_per_second);
            take(cluster, &source(cluster, rate).await?, &backups, Trust::Nothing).await
        };
        let (backup, new_bytes) =
            taking.await.with_context(|| format!("cannot back up to {to}"))?;
        let (backup_is, new, took) = (describe(&backup), megabytes(new_bytes), began.elapsed());
        eprintln!("Finished {backup_is}. It copied {new} in {took:.1?}.");
        if let Some(keep) = keep {
            let pruned = backups.prune(keep).await;
            let Pruned { backups, bytes } =
                pruned.context("the backup is complete, but old ones cannot be removed")?;
            eprintln!("Removed {backups} old backups, and {}.", megabytes(bytes));
        }
        ensure_whole(&backup)?;
        print_position(&backup);
        Ok(())
    })
}

fn ensure_whole(backup: &Backup) -> anyhow::Result<()> {
    let (lost, number) = (backup.lost_objects(), backup.name.number);
    ensure!(
        lost.is_empty(),
        "backup {number} lacks large values or replies, because these snapshot objects were missing or \
         unusable: {}. It has everything else, and `restore --backup {number}` restores that",
        lost.join(", ")
    );
    Ok(())
}

/// The cluster's store, with reads limited to `max_rate` MB a second unless that is 0.
async fn source(cluster: &Cluster, max_rate: u32) -> anyhow::Result<Snapshots> {
    cluster.snapshots().await?;
    let rate = if max_rate == 0 { f64::INFINITY } else { f64::from(max_rate) * 1e6 };
    let store = PacedStore::new(open_with_retries(&cluster.store)?, rate);
    Ok(Snapshots::new(Arc::new(store), Arc::new(TokioSpawner), Default::default()))
}

/// Takes one backup, and returns how many of its bytes were new.
async fn take(
    cluster: &Cluster,
    source: &Snapshots,
    backups: &Backups,
    mut trust: Trust<'_>,
) -> anyhow::Result<(Backup, u64)> {
    let mut newest = if let Trust::Previous(_) = trust { None } else { backups.newest().await? };
    let mut attempts = 0;
    let mut accepts_loss = matches!(trust, Trust::Previous(it) if !it.lost_objects().is_empty());
    loop {
        let stood_still_at = {
            let control = cluster.control.borrow();
            control.time().standstill.and(control.last_cut()).map(|cut| cut.stamp.time)
        };
        let Some((Pinned { checkpoint, lease, control, .. }, point)) = pin(cluster).await? else {
            eprintln!("A pause has hidden the checkpoint's time, so a newer one is taken.");
            continue;
        };
        if matches!(trust, Trust::Nothing) {
            eprintln!("Backing up the state at epoch {}.", checkpoint.epoch);
        }
        // If the time has gone on since the checkpoint, only its date shows the standstill.
        let is_undated = stood_still_at == Some(point.time) || control.time().standstill.is_some();
        let flaws = Flaws { accepts_loss, is_undated };
        let taking = async {
            newest.map_or(Ok(()), |newest| newest.check_precedes(&point))?;
            backups.take_accepting(flaws, trust, source, &checkpoint, point, rand::random()).await
        };
        let taken = with_progress(backups, taking).await;
        lease.release().await;
        attempts += 1;
        match taken {
            // That may be this cluster's own backup, of a checkpoint after this one.
            Err(BackupError::OtherHistory(_)) if matches!(trust, Trust::Previous(_)) => {
                (trust, newest) = (Trust::Sizes, backups.newest().await?);
            }
            Err(BackupError::Store(Error::Missing { object }))
                if attempts < TUNING.backup.attempts =>
            {
                eprintln!("{object} has left the store, so a newer checkpoint is taken.");
            }
            Err(BackupError::Store(Error::Missing { .. } | Error::Corrupt { .. }))
                if !accepts_loss =>
            {
                accepts_loss = true;
            }
            taken => return Ok(taken?),
        }
    }
}

/// Pins a fresh checkpoint. It is announced only once it is stored, which can take seconds. So its time
/// is not that of the announcement, but that of the first cut that was seen after its epoch.
///
/// Returns `None` if that may be much too late, because this process was paused and has missed cuts.
async fn pin(cluster: &Cluster) -> anyhow::Result<Option<(Pinned, RestorePoint)>> {
    let (mut control, mut cuts) = (cluster.control.clone(), Vec::new());
    let mut pinning = std::pin::pin!(cluster.pin_checkpoint());
    let pinned = loop {
        cuts.extend(control.borrow_and_update().last_cut().map(|cut| (cut.epoch, cut.stamp.time)));
        tokio::select! {
            pinned = &mut pinning => break pinned?,
            changed = control.changed() => changed?,
        }
    };
    let mut point = RestorePoint::of(&pinned.control).expect("it has a checkpoint");
    let (before, after) = cuts.split_at(cuts.partition_point(|(epoch, _)| *epoch <= point.epoch));
    let is_next = after.first().is_some_and(|(epoch, _)| *epoch == point.epoch + 1);
    point.time = after.first().map_or(point.time, |(_, time)| *time);
    let doubt = point.time.saturating_sub(before.last().map_or(0, |(_, time)| *time));
    if !is_next && Duration::from_micros(doubt) > TUNING.backup.max_dating_error {
        pinned.lease.release().await;
        return Ok(None);
    }
    Ok(Some((pinned, point)))
}

async fn list(place: &Place) -> anyhow::Result<()> {
    let listed = place.open_existing()?.list().await?;
    ensure!(!listed.is_empty(), "there is no backup in {place}");
    for backup in listed {
        match backup {
            Ok(backup) => println!("{}, at epoch {}", describe(&backup), backup.point.epoch),
            Err(problem) => println!("{problem}"),
        }
    }
    Ok(())
}

async fn verify(source: &Source) -> anyhow::Result<()> {
    let (backups, backup) = source.open().await?;
    let verified = with_progress(&backups, backups.verify(&backup)).await;
    verified.with_context(|| format!("in {}", source.from))?;
    ensure_whole(&backup)?;
    eprintln!("Verified {}.", describe(&backup));
    print_position(&backup);
    Ok(())
}

pub(crate) fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = Runtime::new()?;
    let outcome = runtime.block_on(command);
    crate::runtimes::end(runtime);
    outcome
}

async fn with_progress<T>(backups: &Backups, work: impl Future<Output = T>) -> T {
    let report = async {
        loop {
            sleep(TUNING.remote.progress_interval).await;
            let Progress { done, total } = backups.progress();
            eprintln!("{} of {} done.", megabytes(done), megabytes(total));
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = report => never,
    }
}

fn time_of(backup: &Backup) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(backup.point.time)
}

/// The time is rounded up, so that `--until` finds this backup by it.
fn describe(backup: &Backup) -> String {
    let time = humantime::format_rfc3339_millis(time_of(backup) + Duration::from_micros(999));
    let size = megabytes(backup.bytes());
    let doubt = if backup.is_undated { " or later" } else { "" };
    format!("backup {} of {time}{doubt} ({size})", backup.name.number)
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn print_position(backup: &Backup) {
    println!("{}", position_line(&backup.point.checkpoint()));
}
