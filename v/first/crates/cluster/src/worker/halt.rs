//! The reasons for which a worker stops, where going on could give a wrong answer.

use epochwright_engine::Epoch;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(
        "epoch {epoch} came out differently when run again (digest {found:016x}, but the log has \
         {logged:016x}), so the application is not deterministic. Look for a function that uses \
         the system's clock or randomness, a hash map's order, IO or global state. Nothing from \
         this run has left the worker. Remove what differs between runs or machines, so that the \
         functions behave as they did the first time, and start the workers again"
    )]
    Diverged { epoch: Epoch, logged: u64, found: u64 },

    #[error(
        "epoch {epoch} has to be replayed, but it ran with another version of the application \
         than this one ({version}). Start the previous version, stop the traffic, wait two \
         seconds for a checkpoint, and then change versions"
    )]
    ReplayOfOtherVersion { epoch: Epoch, version: String },

    #[error(
        "other workers run another version of the application than this one ({version}). All \
         need the same build: to change it, stop the traffic and then every worker"
    )]
    MixedVersions { version: String },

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
}
