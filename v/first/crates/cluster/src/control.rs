//! The control log: one order for views and cuts, and the rules for which of them count.
//!
//! Anyone may append anything at any time, an evicted worker included. Every reader applies the
//! same rules to the same records, so all agree on one history:
//!
//! - A view counts if its number is the next one.
//! - A cut counts if it was made in the newest view and names the last cut that counted.
//!
//! The log is only ever trimmed up to a cut that counted and announced a checkpoint. Such a cut
//! repeats its view, so a reader can start there.

use epochwright_engine::{Epoch, Malformed, Plan, Stamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{View, ViewNumber};

const FORMAT: u8 = 1;

/// The definition of one epoch, written once it has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// The hash of the cut before, or 0.
    pub previous: u64,
    /// By shard: the offset after the epoch's last record.
    pub ends: Vec<u64>,
    pub stamp: Stamp,
    pub plan: Plan,
    pub digest: u64,
    /// A hash of the application's version.
    pub application: u64,
    /// The most epochs that any transaction has taken in this view.
    pub most_epochs: u32,
    /// An earlier epoch that every partition has now persisted.
    pub checkpoint: Option<Checkpoint>,
}

impl Cut {
    pub fn hash(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(self).expect("a vector takes any write"))
    }
}

/// A complete checkpoint: each member of `view` has stored its partitions as of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub view: View,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRecord {
    View(View),
    Cut(Cut),
}

impl ControlRecord {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).expect("a vector takes any write");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(Malformed("control record"))?;
        if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
            return Err(Malformed("control record: wrong checksum"));
        }
        let [FORMAT, body @ ..] = body else {
            return Err(Malformed("control record: unknown format"));
        };
        postcard::from_bytes(body).map_err(|_| Malformed("control record"))
    }
}

/// What the control log has decided, as far as it has been read.
#[derive(Clone, Debug, Default)]
pub struct ControlLog {
    view: Option<View>,
    last_cut: Option<(Cut, u64)>,
    checkpoint: Option<Checkpoint>,
}

impl ControlLog {
    /// Takes the next record, and says whether it counts. Reading starts at the log's first offset;
    /// a reader that a trim has overtaken starts again with a new `ControlLog`.
    pub fn accept(&mut self, offset: u64, record: &ControlRecord) -> bool {
        match record {
            ControlRecord::View(view) => {
                let counts = view.number == self.view_number() + 1;
                if counts {
                    self.view = Some(view.clone());
                }
                counts
            }
            ControlRecord::Cut(cut) => {
                match (&self.view, &cut.checkpoint) {
                    (None, Some(anchor)) if offset > 0 => self.view = Some(anchor.view.clone()),
                    _ if cut.view == self.view_number() && cut.previous == self.last_hash() => {}
                    _ => return false,
                }
                self.checkpoint = cut.checkpoint.clone().or(self.checkpoint.take());
                self.last_cut = Some((cut.clone(), cut.hash()));
                true
            }
        }
    }

    pub fn view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    pub fn view_number(&self) -> ViewNumber {
        self.view.as_ref().map_or(0, |view| view.number)
    }

    pub fn last_cut(&self) -> Option<&Cut> {
        self.last_cut.as_ref().map(|(cut, _)| cut)
    }

    /// What the next cut must name.
    pub fn last_hash(&self) -> u64 {
        self.last_cut.as_ref().map_or(0, |(_, hash)| *hash)
    }

    /// The newest complete checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }
}
