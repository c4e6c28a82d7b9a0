//! What the world tells a worker. Each event answers an [`Effect`](super::Effect), and may come
//! arbitrarily late; it repeats enough of the effect for a late one to be recognised.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition};

use super::PeerFrame;
use crate::{Member, ViewNumber};

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// A monotonic clock, from any origin.
    pub elapsed: Duration,
    /// The wall clock, which may jump. It is used only to stamp epochs.
    pub unix_micros: u64,
}

pub enum Event {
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
    /// The append may or may not have happened. One that succeeds needs no event.
    AppendFailed {
        view: ViewNumber,
        attempt: u32,
    },

    Input {
        view: ViewNumber,
        shard: u16,
        offset: u64,
        bytes: Bytes,
    },
    /// The shard's next record is trimmed or damaged, and its reader has ended.
    InputLost {
        view: ViewNumber,
        shard: u16,
        detail: String,
    },

    Frame(PeerFrame),
    /// A link to this peer is up, for the first time or again. Earlier frames may have been lost.
    Connected(Member),

    /// Some or all of the partitions of a load.
    Loaded {
        checkpoint: Epoch,
        partitions: Vec<Partition>,
    },
    /// An object that the load needs is missing or damaged.
    LoadFailed {
        checkpoint: Epoch,
        detail: String,
    },
    Saved {
        view: ViewNumber,
        epoch: Epoch,
    },
    /// The same as `LoadFailed`, for opening or compacting this view's snapshots.
    SnapshotsDamaged {
        view: ViewNumber,
        detail: String,
    },
}
