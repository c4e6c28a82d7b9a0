//! What the replicas agree on, and the types that `openraft` is given.
//!
//! These types are stored in the journal with `postcard`, so a variant can only be added at the end.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use serde::{Deserialize, Serialize};

use super::copies::Copies;
use crate::attachment::bare_copy;
use crate::embedded::folder::Identity;
use crate::embedded::service::Channel;
use crate::embedded::stale_copy::Run;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Stream};

openraft::declare_raft_types!(pub(super) Types: D = Command, R = Outcome, Node = openraft::EmptyNode);

pub(super) type Entry = EntryOf<Types>;
pub(super) type LogId = LogIdOf<Types>;
pub(super) type Vote = VoteOf<Types>;

/// The position of an entry in the journal. Clients see only offsets, which the ledger derives.
pub(super) type Index = u64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Command {
    /// A leader begins to serve. The first such command founds the log, with this identity.
    Begin {
        nonce: u64,
        identity: Identity,
    },
    Append(Channel, Vec<Bytes>, #[serde(skip)] Option<Box<Copies>>),
    Trim(Channel, Offset),
    /// Every replica deletes its journal up to here, and with it the bytes of trimmed records.
    Erase,
    /// One record for each of these shards.
    AppendToShards(Vec<u16>, Vec<Bytes>),
    /// All that the ledger needs of an append. It exists only in memory.
    #[serde(skip)]
    Outline(Vec<Batch>),
}

/// The records that one command adds to one channel.
#[derive(Clone)]
pub(super) struct Batch {
    pub(super) channel: Channel,
    /// Their places among the command's records.
    pub(super) records: Range<usize>,
    pub(super) bytes: usize,
    /// Its only record without its attachment, if it has one.
    pub(super) bare: Option<Bytes>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Outcome {
    /// The run in which the command took effect.
    pub(super) run: Option<Run>,
    /// The first offset of each of an append's [batches](Batch), or the index of any other command.
    pub(super) positions: Result<Vec<u64>, LogError>,
}

impl Command {
    /// One record is stored as commit b852ea0f stored it. That build may yet have to recover from its own crash, after
    /// this one has started and appended a probe, and it refuses a log that has the other kind of entry.
    pub(super) fn to_shards(shards: Vec<u16>, records: Vec<Bytes>) -> Command {
        match shards[..] {
            [shard] => Command::Append(Channel::Stream(Stream::Shard(shard)), records, None),
            _ => Command::AppendToShards(shards, records),
        }
    }

    /// About how much memory it takes.
    pub(super) fn weight(&self) -> usize {
        let bytes: usize = self.records().iter().map(Bytes::len).sum();
        bytes + TUNING.embedded.append_overhead_bytes
    }

    /// Whether it has input or events. Calls do not wait for those as they wait for a cut.
    pub(super) fn is_bulk(&self) -> bool {
        match self {
            Command::Append(channel, ..) => *channel != Channel::Stream(Stream::Control),
            other => matches!(other, Command::AppendToShards(..)),
        }
    }

    /// The same command for the ledger, without the bytes of its records.
    pub(super) fn outline(self) -> Command {
        let bytes = self.weight();
        Command::Outline(match self {
            Command::Append(channel, records, _) => {
                let bare = match (&channel, &records[..]) {
                    (Channel::Stream(Stream::Control), [record]) => bare_copy(record),
                    _ => None,
                };
                vec![Batch { channel, records: 0..records.len(), bytes, bare }]
            }
            Command::AppendToShards(shards, records) => {
                let batch = |(at, (shard, record)): (usize, (u16, Bytes))| Batch {
                    channel: Channel::Stream(Stream::Shard(shard)),
                    records: at..at + 1,
                    bytes: record.len() + TUNING.embedded.append_overhead_bytes,
                    bare: None,
                };
                shards.into_iter().zip(records).enumerate().map(batch).collect()
            }
            other => return other,
        })
    }

    pub(super) fn records(&self) -> &[Bytes] {
        match self {
            Command::Append(_, records, _) | Command::AppendToShards(_, records) => records,
            _ => &[],
        }
    }
}

pub(super) fn command_of(entry: &Entry) -> Option<&Command> {
    match &entry.payload {
        EntryPayload::Normal(command) => Some(command),
        _ => None,
    }
}

pub(super) fn outline_of(mut entry: Entry) -> Entry {
    if let EntryPayload::Normal(command) = entry.payload {
        entry.payload = EntryPayload::Normal(command.outline());
    }
    entry
}

pub(super) fn weight_of(entry: &Entry) -> usize {
    command_of(entry).map_or(TUNING.embedded.append_overhead_bytes, Command::weight)
}

/// The library may log a command, so this leaves out the records.
impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Command::Begin { .. } => write!(f, "begin"),
            Command::Append(channel, records, _) => {
                write!(f, "append {} to {channel}", records.len())
            }
            Command::Trim(channel, first) => write!(f, "trim {channel} to {first}"),
            Command::AppendToShards(shards, _) => write!(f, "append to shards {shards:?}"),
            Command::Outline(batches) => write!(f, "append to {} channels", batches.len()),
            Command::Erase => write!(f, "erase"),
        }
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[test]
fn an_append_to_one_shard_is_stored_as_earlier_releases_stored_it() {
    let records = vec![Bytes::from_static(b"probe")];
    let earlier = Command::Append(Channel::Stream(Stream::Shard(3)), records.clone(), None);
    let stored = |command| postcard::to_allocvec(&command).unwrap();
    assert_eq!(stored(Command::to_shards(vec![3], records)), stored(earlier));
}
