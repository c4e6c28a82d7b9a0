//! The inputs of a worker's state machine. Most events answer an [`Effect`](super::Effect), and may
//! arrive arbitrarily late. Each repeats enough of its effect that a late one can be recognised.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::{CutName, Receipt};
use epochwright_engine::{
    Epoch, Found, Partition, PartitionId, ReplyLookup, Secret, Topic, Unreadable,
};

use super::{LoadTicket, Loss, LostStack, PeerFrame, PeerMessage, PieceAppend, Pressure};
use crate::time::CarriedTime;
use crate::{FedParts, Member, PeerCopy, Preview, ReadBatch, ViewNumber};

#[allow(clippy::large_enum_variant, reason = "most events are frames")]
pub enum Event {
    /// The operator wants this worker to hand its partitions over, and stop.
    ShutdownRequested,

    /// The offsets that the control log held when it was opened. Its records follow, in order.
    ControlOpened {
        bounds: Range<u64>,
    },
    Control {
        offset: u64,
        bytes: Bytes,
    },
    /// A trim overtook the reader, which has ended.
    ControlTrimmed,
    ControlDamaged(String),
    /// Without a receipt, the part may or may not have reached the leader.
    PartAnswered {
        cut: CutName,
        round: u32,
        receipt: Option<Receipt>,
    },
    /// The log has no room for a piece of an output of an epoch that has started work.
    WorkRefused {
        view: ViewNumber,
    },
    LogSpace(super::LogSpace),
    /// The most bytes that the log would take for an epoch that has started work.
    LogRoom(u64),

    Input {
        view: ViewNumber,
        shard: u16,
        offset: u64,
        bytes: Bytes,
        /// The [`Now::elapsed`] at which the reader had it. It is only for metrics.
        read_at: Duration,
    },
    /// A preview from a gateway. It answers no effect.
    Preview {
        preview: Preview,
        read_at: Duration,
    },
    /// Reads from a gateway. They answer no effect.
    Reads(ReadBatch),
    /// The shard's next record is trimmed or damaged, and its reader has ended.
    InputLost {
        view: ViewNumber,
        shard: u16,
        detail: String,
    },

    /// Without an offset, the append may or may not have happened.
    PieceAppended {
        append: PieceAppend,
        offset: Option<u64>,
    },
    /// One of the records of `ReadPieces`. If one is trimmed or damaged, `InputLost` comes instead.
    PieceRead {
        view: ViewNumber,
        shard: u16,
        offset: u64,
        bytes: Bytes,
    },
    /// One of those of `ReadAttachments`. It is empty if the record has none.
    AttachmentRead {
        view: ViewNumber,
        offset: u64,
        bytes: Bytes,
    },
    /// The next of those is trimmed or damaged.
    AttachmentLost {
        view: ViewNumber,
        detail: String,
    },

    /// With an offset for each partition of the topic, before which those events are.
    Published {
        view: ViewNumber,
        topic: Topic,
        ends: Vec<u64>,
        /// The partition and the epoch of each other copy of those events that a failed attempt may have stored.
        repeats: Vec<(usize, Epoch)>,
    },
    /// Instead of that: the topic ends before the cuts say it does, and has not taken them.
    TopicWentBack {
        view: ViewNumber,
        topic: Topic,
    },

    Frame(PeerFrame),
    PeerMessage(PeerMessage),
    /// From the subscription to the worker with this incarnation.
    Fed(u64, FedParts),
    Copied(PeerCopy),
    /// The peer has declined the partitions that have not come, unless the connection has failed.
    TransferEnded {
        number: u64,
        has_failed: bool,
    },
    /// One partition of a peer's [request](crate::CopyRequest). It answers no effect, and gets one `Lend`.
    CopyWanted {
        number: u64,
        partition: PartitionId,
        least: Epoch,
    },
    LoanEnded,
    /// A link to this peer is up, for the first time or again. Earlier frames may have been lost.
    Connected(Member),
    /// The peer with this incarnation has stopped answering pings, perhaps only for a moment.
    PeerSilent(u64),
    /// Whether neither the log nor any coordinator has answered for a while.
    CutOff(bool),

    /// The store belongs to this cluster, or the reason why it does not.
    Claimed(Result<Secret, String>),
    /// The newest epoch in the store, or 0, or the reason why the store is not this cluster's.
    Inspected(Result<Epoch, String>),
    /// The times in the coordinators' last answers to heartbeats.
    CoordinatorTimes(Arc<[CarriedTime]>),
    Audited {
        view: ViewNumber,
        checkpoint: Epoch,
        loss: Option<Loss>,
    },
    /// A compaction has met a damaged object, in which these stacks of this worker have segments.
    StacksDamaged {
        view: ViewNumber,
        stacks: Vec<LostStack>,
    },
    /// What this worker's scrub has found beyond repair has changed. `stored` is the epoch of its
    /// last stored snapshot.
    Scrubbed {
        view: ViewNumber,
        stored: Epoch,
        loss: Option<Loss>,
    },
    /// This worker has stored its first snapshot of the view, and has waited in vain to see that of
    /// worker 0. `Saved` follows only if it does.
    FirstSnapshotUnseen {
        view: ViewNumber,
    },
    /// Whether calls must wait, because they make garbage faster than this worker's compaction
    /// removes it.
    CompactionBehind {
        view: ViewNumber,
        is_behind: bool,
    },
    /// Whether calls must wait, for however long, because the store is short of room.
    StoreShort(bool),
    /// Some or all of the partitions of a load.
    Loaded {
        ticket: LoadTicket,
        partitions: Vec<Partition>,
    },
    /// An object that the load needs is missing or damaged.
    LoadFailed {
        ticket: LoadTicket,
        detail: String,
        /// It is known that clean-up is not the cause. Only a load with a check finds that out.
        is_lost: bool,
    },
    /// A `Check` has passed.
    Checked,
    /// A `Check` has failed, or the check of a load.
    Unreadable(Unreadable),
    /// The value that a `Fetch` asked for under this key and its neighbours, or what was missing or
    /// damaged. That is no loss if the value has been overwritten since.
    Fetched {
        view: ViewNumber,
        key: Arc<[u8]>,
        found: Result<Vec<Found>, String>,
    },
    Saved {
        view: ViewNumber,
        epoch: Epoch,
    },
    SavedAhead {
        view: ViewNumber,
    },
    /// Some of the lookups of `LookUpReplies`, with the replies that were found.
    RepliesLookedUp {
        view: ViewNumber,
        answers: Vec<ReplyLookup>,
    },
    /// The memory pressure has changed. This answers no effect.
    Memory(Pressure),
    /// The same as `LoadFailed`, for opening, searching or compacting this view's snapshots.
    SnapshotsDamaged {
        view: ViewNumber,
        detail: String,
    },
}
