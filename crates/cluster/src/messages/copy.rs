//! How a worker gets a new copy of a partition from a peer that holds one.
//!
//! It sends a [`CopyRequest`], on a connection of its own. For each of those partitions the peer's state machine
//! makes a [`Loan`], or declines. Other threads turn a loan into one message, and that message into a standby.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochwright_engine::{Disk, Epoch, Malformed, Partition, PartitionId, Secret, Standby, append};
use serde::{Deserialize, Serialize};

use super::{append_checksum, checked};
use crate::Member;
use crate::control::output::{self, Seal};
use crate::tuning::TUNING;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRequest {
    pub partitions: Vec<PartitionId>,
    /// Each copy must have reached this epoch. The owners' feeds bring the later ones.
    pub least: Epoch,
    /// The most bytes to send in a second.
    pub rate: u32,
}

impl CopyRequest {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("request for copies"))
    }

    /// The least time in which a peer sends so many bytes of its answer.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / f64::from(self.rate).max(TUNING.copies.min_rate))
    }
}

/// A partition at an accepted epoch, on its way to a peer.
pub struct Loan(pub(crate) Lent);

pub(crate) enum Lent {
    Standby(Arc<LentStandby>, Epoch),
    /// An owner cannot stand still, so it has read the partition itself.
    Image(Image),
}

pub(crate) struct LentStandby {
    pub(crate) standby: Standby,
    /// Its worker has become the owner, and the cluster waits until the loan has ended.
    pub(crate) is_recalled: AtomicBool,
}

impl Loan {
    /// Reads the whole partition, so call it off the engine's thread. There is no image if the worker
    /// needed the partition back.
    pub fn into_image(self) -> Option<Image> {
        match self.0 {
            Lent::Standby(it, epoch) => {
                Image::of(it.standby.partition(), epoch, || !it.is_recalled.load(Relaxed))
            }
            Lent::Image(image) => Some(image),
        }
    }
}

/// A [partition's image](Partition::image), and the accepted epoch that its copy will have.
pub struct Image {
    partition: PartitionId,
    epoch: Epoch,
    pub(crate) bytes: Vec<u8>,
}

type Message<'a> = (PartitionId, Epoch, &'a serde_bytes::Bytes, Seal);

impl Image {
    pub(crate) fn of(it: &Partition, epoch: Epoch, is_wanted: impl Fn() -> bool) -> Option<Self> {
        Some(Self { partition: it.id(), epoch, bytes: it.image(is_wanted)? })
    }

    /// Compresses it, so call it off the engine's thread.
    pub fn into_message(self) -> Vec<u8> {
        let (whole, seal) = output::compress(&{ self.bytes }, 0);
        let message: Message = (self.partition, self.epoch, serde_bytes::Bytes::new(&whole), seal);
        let mut encoded = Vec::with_capacity(64 + whole.len());
        append(&mut encoded, &message);
        append_checksum(&mut encoded);
        encoded
    }
}

/// One request to one peer.
pub struct Transfer {
    /// Names it, so that a late answer to a cancelled one is recognised.
    pub number: u64,
    pub source: Member,
    pub request: CopyRequest,
    pub(crate) secret: Secret,
    /// The cluster's number of partitions.
    pub(crate) partitions: usize,
    pub(crate) disk: Option<Arc<Disk>>,
}

/// A standby that has come from a peer.
pub struct PeerCopy {
    pub(crate) transfer: u64,
    pub(crate) epoch: Epoch,
    pub(crate) standby: Box<Standby>,
}

impl Transfer {
    /// Builds the standby that a message of the peer has, so call it off the engine's thread.
    pub fn receive(&self, message: &[u8]) -> Result<PeerCopy, Malformed> {
        let malformed = || Malformed("copy of a partition");
        let decoded = checked(message).and_then(|body| postcard::from_bytes::<Message>(body).ok());
        let (id, epoch, whole, seal) = decoded.ok_or_else(malformed)?;
        let image = output::decompress(whole, seal).ok_or_else(malformed)?;
        let mut empty = Partition::empty(id, self.secret);
        self.disk.iter().for_each(|disk| empty.load_onto(Arc::clone(disk)));
        let standby = Standby::from_image(empty, self.partitions, &image, epoch)?;
        Ok(PeerCopy { transfer: self.number, epoch, standby: Box::new(standby) })
    }
}
