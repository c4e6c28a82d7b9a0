//! The `backup` command, with `backup list` and `backup verify`.
//!
//! A backup pins a fresh checkpoint with a lease, and copies it from the store at a limited rate. The
//! workers do nothing for it but keep that checkpoint, and the lease expires if the command dies.
//! [`epochwright_snapshot::backup`] has the format and its rules.

mod place;
pub(crate) mod restore;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use epochwright_cluster::RestorePoint;
use epochwright_snapshot::backup::{Backup, BackupError, Backups, Progress, Pruned};
use epochwright_snapshot::{Error, Snapshots, TokioSpawner};
use tokio::runtime::Runtime;
use tokio::time::sleep;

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
    /// Read at most this many MB a second from the cluster's store; 0 is no limit
    #[arg(long, value_name = "MB", default_value_t = TUNING.backup.megabytes_per_second)]
    max_rate: u32,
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
}

impl Source {
    async fn open(&self) -> anyhow::Result<(Backups, Backup)> {
        let backups = self.from.open_existing()?;
        let backup =
            backups.open(self.backup).await.with_context(|| format!("in {}", self.from))?;
        Ok((backups, backup))
    }
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let Args { command, cluster, to, keep, max_rate, repair: _ } = args;
    match command {
        Some(Command::List { from }) => block_on(list(&from)),
        Some(Command::Verify(source)) => block_on(verify(&source)),
        None => cluster.run(async |cluster| {
            let to = to.expect("it is required without a subcommand");
            let backups = to.open()?;
            let taking = take(cluster, &backups, max_rate);
            let backup = taking.await.with_context(|| format!("cannot back up to {to}"))?;
            if let Some(keep) = keep {
                let pruned = backups.prune(keep).await;
                let Pruned { backups, bytes } =
                    pruned.context("the backup is complete, but old ones cannot be removed")?;
                eprintln!("Removed {backups} old backups, and {}.", megabytes(bytes));
            }
            print_position(&backup);
            Ok(())
        }),
    }
}

async fn take(cluster: &Cluster, backups: &Backups, max_rate: u32) -> anyhow::Result<Backup> {
    cluster.snapshots().await?;
    let rate = if max_rate == 0 { f64::INFINITY } else { f64::from(max_rate) * 1e6 };
    let store = PacedStore::new(open_with_retries(&cluster.store)?, rate);
    let source = Snapshots::new(Arc::new(store), Arc::new(TokioSpawner), Default::default());
    let (began, mut attempts) = (Instant::now(), 0);
    loop {
        let Pinned { checkpoint, control, lease } = cluster.pin_checkpoint().await?;
        let point = RestorePoint::of(&control).expect("it has a checkpoint");
        eprintln!("Backing up the state at epoch {}.", checkpoint.epoch);
        let taking = backups.take(&source, &checkpoint, point, rand::random());
        let taken = with_progress(backups, taking).await;
        lease.release().await;
        attempts += 1;
        match taken {
            Err(BackupError::Store(Error::Missing { object }))
                if attempts < TUNING.backup.attempts =>
            {
                eprintln!("{object} has left the store, so a newer checkpoint is taken.");
            }
            taken => {
                let (backup, new_bytes) = taken?;
                let (backup_is, new, took) =
                    (describe(&backup), megabytes(new_bytes), began.elapsed());
                eprintln!("Finished {backup_is}. It copied {new} in {took:.1?}.");
                return Ok(backup);
            }
        }
    }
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
    eprintln!("Verified {}.", describe(&backup));
    print_position(&backup);
    Ok(())
}

pub(crate) fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = Runtime::new()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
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

fn describe(backup: &Backup) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(backup.point.time);
    let (time, size) = (humantime::format_rfc3339_seconds(time), megabytes(backup.bytes()));
    format!("backup {} of {time} ({size})", backup.name.number)
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn print_position(backup: &Backup) {
    println!("{}", position_line(&backup.point.checkpoint()));
}
