//! The reasons why a worker stops. In each case, continuing could give a wrong answer.

use epochwright_engine::{Epoch, Unreadable};

use crate::UnreadableRecord;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(
        "epoch {epoch} came out differently when run again (digest {found:016x}, but the log has \
         {logged:016x}), so the application is not deterministic, or else the input log has lost \
         acknowledged records and holds others at their offsets. If a replica of the log was damaged, \
         replaced or truncated, read \"Damaged data\" in docs/operations/troubleshooting.md first. \
         Otherwise look for a function that uses the system's clock or randomness, a hash map's \
         order, IO or global state. Nothing from this run has left the worker. Remove what differs \
         between runs or machines, so that the functions behave as they did the first time, and \
         start the workers again. If that cannot be done, `--accept-replay-through {last}` on every \
         worker goes on, but replies given since the last checkpoint may then no longer hold"
    )]
    Diverged { epoch: Epoch, last: Epoch, logged: u64, found: u64 },

    #[error(
        "epoch {epoch} has to be replayed, but it ran with another version of the application \
         (build {needed:016x}) than this one ({version}). Start the previous version again, and \
         then change versions with the upgrade command, or after a clean stop. If that cannot be \
         done, `--accept-replay-through {last}` on every worker lets this version go on from \
         what that one wrote, if it can read that. Replies then change only if that version ran \
         under an earlier release of Epochwright, which had not recorded its outputs or its types"
    )]
    ReplayOfOtherVersion { epoch: Epoch, last: Epoch, needed: u64, version: String },

    #[error(
        "the cluster crashed under an earlier release of Epochwright, and epoch {epoch} came out \
         differently when this build ran it again. No stored state or reply has changed. Build the \
         application's code as it was at the crash, with this release, and run that once. Then \
         change the code. If that cannot be done, `--accept-replay-through {last}` on every worker \
         goes on, but replies given since the last checkpoint may then no longer hold"
    )]
    DivergedFromEarlierRelease { epoch: Epoch, last: Epoch },

    #[error(
        "{0}. No stored state has changed, so the previous version can go on, if it is built with \
         this release of Epochwright"
    )]
    Unreadable(#[from] Unreadable),

    #[error(
        "this version cannot check the stored state: {0}. See \"Damaged data\" in \
         docs/operations/troubleshooting.md, and then upgrade again"
    )]
    Uncheckable(String),

    #[error(
        "the input log has {found} shards, but the cuts in its control log have {logged}. Give \
         the log the number of shards that it was created with"
    )]
    Shards { logged: usize, found: u16 },

    #[error(
        "the control log cannot be read: {0}. Repair the log from a replica or a backup, and \
         start the worker again"
    )]
    ControlLog(String),

    #[error("{error}. The record is at offset {offset}, and the log needs no repair")]
    LaterRelease { offset: u64, error: UnreadableRecord },

    #[error(
        "shard {shard} of the input log cannot be read: {detail}. Check that nothing else trims \
         it, repair it from a replica or a backup, and start the worker again"
    )]
    InputLog { shard: u16, detail: String },

    #[error(
        "the newest checkpoint cannot be read: {0}. Check that the worker was given the store \
         that belongs with its log, or put the object back from a replica or a backup, and start \
         the worker again"
    )]
    Snapshot(String),

    #[error(
        "the log is an old copy: it ends with epoch {logged}, but the store has a snapshot of epoch \
         {stored}. Going on would undo calls that were answered. Put the newer log back, or restore \
         a backup into a new cluster"
    )]
    OldLog { logged: Epoch, stored: Epoch },

    #[error(
        "the log is an old copy: it ends with epoch {logged}, but this worker has seen epoch {seen} \
         in it. Going on would undo calls that were answered. Put the newer log back. To go on \
         without those calls, start every worker with `--accept-loss-through {seen}`, or with the highest \
         epoch that another one names"
    )]
    ForgottenCuts { logged: Epoch, seen: Epoch },

    #[error("this new log cannot use its store: {0}")]
    Claim(String),
}

impl Halt {
    /// Whether this version cannot take over from the cluster's.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Unreadable(_)
                | Self::Uncheckable(_)
                | Self::ReplayOfOtherVersion { .. }
                | Self::DivergedFromEarlierRelease { .. }
        )
    }
}
