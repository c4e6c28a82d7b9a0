//! What goes into an epoch, what passes between its steps, and what comes out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Batch, GatewayId, RequestHash, Ruling};

/// Epochs count from 1. Epoch 0 is the empty state before the first.
pub type Epoch = u64;

/// The time and the randomness that an epoch's functions see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Microseconds since 1970. Never lower than the epoch before.
    pub time: u64,
    pub seed: u64,
}

/// The choices made in an epoch's first run that its input does not dictate. It is logged with the
/// cut, and a replay follows it. Only the engine can read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan(pub Bytes);

/// One worker's share of an epoch's input.
#[derive(Debug, Default)]
pub struct Opening {
    pub epoch: Epoch,
    /// Given by worker 0 alone, and passed on by the engine.
    pub stamp: Option<Stamp>,
    /// The records of each shard that this worker reads, in order. A shard has exactly one reader,
    /// is numbered below 256, and gives an epoch at most 64 MiB.
    pub shards: Vec<(u16, Vec<Batch>)>,
    /// The logged plan, on every worker, if this is a replay.
    pub replay: Option<Plan>,
    /// The same on every worker, and ignored in a replay.
    pub rulings: Vec<(RequestHash, Ruling)>,
}

/// The small things that every worker must know after a step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub(crate) stamp: Option<Stamp>,
    pub(crate) messages: u64,
    pub(crate) digest: u64,
    pub(crate) carried: u64,
    pub(crate) most_epochs: u32,
}

impl Facts {
    /// Order and grouping do not matter, but each worker's facts must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        self.stamp = self.stamp.or(other.stamp);
        self.messages += other.messages;
        self.digest = self.digest.wrapping_add(other.digest);
        self.carried += other.carried;
        self.most_epochs = self.most_epochs.max(other.most_epochs);
    }
}

/// All that a worker says in one step.
#[derive(Debug)]
pub struct Outbox {
    /// One for each worker, this one included. Many are empty.
    pub parcels: Vec<Bytes>,
    pub facts: Facts,
}

/// All that a worker hears in one step.
#[derive(Debug)]
pub struct Inbox {
    /// By sender.
    pub parcels: Vec<Bytes>,
    /// Every worker's facts, merged.
    pub facts: Facts,
}

/// Every worker finishes an epoch after the same step.
#[derive(Debug)]
pub enum Progress {
    Continue(Outbox),
    Finished(EpochReport),
}

#[derive(Debug)]
pub struct EpochReport {
    pub stamp: Stamp,
    /// Covers the whole cluster's outcomes and writes, and is the same on every worker.
    pub digest: u64,
    /// Complete only on worker 0.
    pub plan: Plan,
    /// Transactions, in the whole cluster, that need another epoch even if no input comes.
    pub carried: u64,
    /// The most epochs that a transaction finished in this one took, in the whole cluster.
    pub most_epochs: u32,
    /// Encoded [`Reply`](crate::Reply)s. They must not leave before the epoch's cut counts.
    pub replies: Vec<(GatewayId, Bytes)>,
    pub tally: Tally,
}

/// What one worker counted in one epoch, for metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub steps: u32,
    pub committed: u64,
    pub aborted: u64,
    pub duplicates: u64,
    pub shed: u64,
    /// Runs of whole transactions, the discarded ones included.
    pub runs: u64,
    /// Transactions that took the fallback.
    pub serial: u64,
    /// How many transactions took 1, 2, ... epochs. The last entry also counts all longer ones.
    pub epochs_to_finish: [u64; 8],
}
