//! The IO that a worker asks its process to perform. Effects are started in order, and none may
//! block.
//!
//! Readers, loads and saves retry through outages, with a
//! [`retry_pause`](super::Settings::retry_pause) between attempts, until they succeed, find damage
//! or are cancelled.

use std::ops::Range;

use bytes::Bytes;
use epochwright_assembly::Part;
use epochwright_engine::{
    Absent, Changes, Epoch, EventChunk, GatewayId, Partition, PartitionId, ReplyLookup,
    SchemaHistory, Secret, Topic, WorkerIndex,
};

use super::{Observation, PeerFrame, PeerMessage, Replies, Snapshot, TrimPoint};
use crate::{
    Checkpoint, EpochAttempt, FedOutput, Loan, Member, Subscription, Transfer, View, ViewNumber,
};

#[allow(clippy::large_enum_variant, reason = "most effects are frames")]
pub enum Effect {
    /// Follow the control log from its first offset, in place of any earlier reader.
    OpenControl,
    /// Follow it from an offset, without a `ControlOpened` event. A slow reader may deliver each
    /// record late.
    ReadControl {
        from: u64,
        slowly: bool,
    },
    /// Append a record to the control log, once. The outcome is not told.
    Append {
        view: ViewNumber,
        record: Bytes,
    },
    /// Give the log's leader this machine's part of a cut, once.
    AppendPart {
        part: Part,
        round: u32,
    },
    /// Read the attachments of these records of the control log.
    ReadAttachments {
        view: ViewNumber,
        offsets: Range<u64>,
    },

    /// Follow a shard, in place of any earlier reader of it.
    ReadShard {
        view: ViewNumber,
        shard: u16,
        from: u64,
    },
    /// Append a piece of an output to a shard, once.
    AppendPiece {
        append: PieceAppend,
        record: Bytes,
    },
    /// Read these records of a shard, among which are pieces of outputs.
    ReadPieces {
        view: ViewNumber,
        shard: u16,
        offsets: Range<u64>,
    },
    PauseShard {
        shard: u16,
        paused: bool,
    },

    /// Put these events in their topic, in order, again and again until that succeeds or the view is left.
    Publish {
        view: ViewNumber,
        topic: Topic,
        chunks: Vec<EventChunk>,
    },

    /// Keep a link to exactly these peers.
    Link(Vec<(WorkerIndex, Member)>),
    /// Send a frame to its `to`, or drop it if that link is down.
    Send(PeerFrame),
    /// Send a message to its `to`, or drop it if that link is down.
    SendMessage(PeerMessage),
    Reply(Replies),
    /// Tell these gateways, which were sent the attempt's replies, that its cut is accepted. They usually
    /// read that themselves, so it can wait for other messages to them.
    Confirm {
        attempt: EpochAttempt,
        gateways: Vec<GatewayId>,
    },

    /// Add this to the process's [`Feed`](crate::Feed).
    Feed(FedOutput),
    /// Follow this worker's feed, in place of any earlier subscription to it. It outlives the view.
    Subscribe(Member, Subscription),
    /// End the subscription to the worker with this incarnation.
    Unsubscribe(u64),
    /// Ask a peer for copies, once. It outlives the view. No other transfer is under way.
    Copy(Transfer),
    CancelCopies,
    /// Answers a `CopyWanted`. Read any loan at once, on a thread that waits for nothing else, and then tell
    /// `LoanEnded`, even if the peer has gone.
    Lend {
        number: u64,
        loan: Option<Loan>,
    },

    /// Mark the store as this cluster's, unless it is another's. It outlives the view. Every other
    /// use of the store finds damage unless the store is marked with the secret of that use's view.
    ClaimStore(Secret),
    /// Find the newest epoch of which this cluster's store has a snapshot. It outlives the view.
    InspectStore(Secret),
    /// Check that the store has every object of this checkpoint. It outlives the view, and only the
    /// next audit cancels it. The worker trims nothing until it has the answer.
    Audit {
        view: ViewNumber,
        checkpoint: Checkpoint,
    },
    /// Prepare to save, and to compact, this worker's snapshots in `view`, a home view.
    OpenSnapshots {
        view: View,
        me: WorkerIndex,
        from: Option<Checkpoint>,
    },
    /// Cancel all that `OpenSnapshots` began, and all lookups and fetches.
    CloseSnapshots,
    /// This home view has had a handover. From now on, look for replies and large values in this checkpoint, for
    /// these partitions too. It comes again with each handover and announcement.
    ReadSnapshots {
        view: ViewNumber,
        newest: Checkpoint,
        partitions: Vec<PartitionId>,
    },
    Save(Snapshot),
    /// Add these changes of accepted epochs to this view's snapshots, before its first `Save`.
    SaveAhead(Vec<(PartitionId, Changes)>),
    /// Look for these IDs' replies in the home view's snapshots.
    LookUpReplies(Vec<ReplyLookup>),
    /// Load partitions, without their large values. Loads outlive the view that asked for them.
    Load {
        ticket: LoadTicket,
        checkpoint: Checkpoint,
        partitions: Vec<PartitionId>,
        /// If another version stored them, its schema. All their fields must then be checked,
        /// including the large values, before any partition is delivered.
        schema: Option<SchemaHistory>,
        /// The most bytes to read in a second, unless the cluster is waiting for them.
        rate: Option<f64>,
    },
    CancelLoads,
    /// Check what another version, with this schema, has written since a load.
    Check {
        changes: Vec<Changes>,
        schema: SchemaHistory,
    },
    /// Read a large value from the home view's snapshots.
    Fetch {
        wanted: Absent,
        with_neighbours: bool,
    },
    /// Cancel the readers of shards and attachments.
    LeaveView,

    /// Delete everything before the trim point. If that fails, the next trim makes up for it.
    Trim(TrimPoint),
    /// The same, but only in the logs.
    TrimLogs {
        control: u64,
        shards: Vec<u64>,
    },
    /// Free these partitions on a thread where that delays nothing.
    Discard(Vec<Partition>),
    Observe(Observation),
    /// End the process, as it was told to.
    Exit,
}

/// Names a load, so that a late answer to a cancelled one is recognised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadTicket {
    pub(super) number: u64,
    pub(super) checkpoint: Epoch,
    pub(super) is_urgent: bool,
}

/// One attempt to append one piece of an output.
#[derive(Clone, Copy, Debug)]
pub struct PieceAppend {
    pub shard: u16,
    /// As for its epoch's cut.
    pub is_work: bool,
    pub view: ViewNumber,
    pub(super) epoch: Epoch,
    pub(super) index: usize,
}
