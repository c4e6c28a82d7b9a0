//! Why a backup cannot be taken, read or restored. Each error names the file that is at fault.

use super::BackupName;
use crate::Error;

/// How many damaged files a message names.
const NAMED_PROBLEMS: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// From the cluster's store, which a backup reads and a restore writes.
    #[error(transparent)]
    Store(#[from] Error),
    #[error("the backups cannot be reached: {0}")]
    Unavailable(String),
    #[error("there is no backup{}", number.map(|it| format!(" number {it}")).unwrap_or_default())]
    NotFound { number: Option<u64> },
    #[error("backup {} is partial: {} was begun, and has not been finished", .0.number, .0)]
    Partial(BackupName),
    #[error(
        "backup {} was taken while the cluster's time stood still, so it may have \
         later calls; choose one with `--backup`", .0.number
    )]
    Undated(BackupName),
    #[error("backup {} is damaged: {}", backup.number, summary(problems))]
    Damaged { backup: BackupName, problems: Vec<String> },
    #[error("{0} is a backup of another cluster; give each cluster a folder of its own")]
    OtherCluster(BackupName),
    #[error(
        "{0} is ahead of this cluster, so it comes from a restored copy, and would hide this cluster's \
         backups; give each cluster a folder of its own"
    )]
    OtherHistory(BackupName),
    #[error(
        "backup {} was taken last, but backup {} is of a restored copy of that cluster; choose one with \
         `--backup`", last.number, ahead.number
    )]
    TwoHistories { ahead: BackupName, last: BackupName },
    #[error("this is a cluster's store, with the object {object}; keep backups somewhere else")]
    IsStore { object: String },
    #[error("backup {} was removed while it ran, because a later one had finished", .0.number)]
    Overtaken(BackupName),
    #[error(
        "another `backup --keep` is removing files that this backup needs; run this one again when that \
         has ended, or if it has died, delete {notice}"
    )]
    BeingPruned { notice: String },
    #[error("the store has the object {object}; a restore needs an empty store")]
    StoreInUse { object: String },
}

impl BackupError {
    pub(super) fn unavailable(error: Error) -> Self {
        match error {
            Error::Unavailable { reason } => Self::Unavailable(reason),
            error => Self::Unavailable(error.to_string()),
        }
    }

    /// Takes an error from reading one of `backup`'s files.
    pub(super) fn reading(backup: BackupName, error: Error) -> Self {
        damage(error).map_or_else(|it| it, |it| Self::Damaged { backup, problems: vec![it] })
    }

    pub(super) fn unless_intact(backup: BackupName, mut problems: Vec<String>) -> Result<(), Self> {
        problems.sort_unstable();
        if problems.is_empty() { Ok(()) } else { Err(Self::Damaged { backup, problems }) }
    }
}

/// Describes the damage that an error shows. An outage is no damage.
pub(super) fn damage(error: Error) -> Result<String, BackupError> {
    match error {
        Error::Missing { object } => Ok(format!("{object} is missing")),
        Error::Corrupt { object, problem } => Ok(format!("{object} is unusable ({problem})")),
        error => Err(BackupError::unavailable(error)),
    }
}

fn summary(problems: &[String]) -> String {
    match problems.split_at(problems.len().min(NAMED_PROBLEMS)) {
        (named, []) => named.join("; "),
        (named, rest) => format!("{}; and {} more files", named.join("; "), rest.len()),
    }
}
