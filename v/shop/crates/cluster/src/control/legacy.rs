//! Control records of format 2, and the restore points in backups of format 1. Never change this file.
//!
//! Those are postcard, which stores values by position. The types here are copies of the ones that wrote
//! them, and depend on no other type. They translate old bytes into the [present encoding](super::encoding),
//! as its first release would have written them, and its rules then cover every later change.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize};
use serde_bytes::{ByteArray, ByteBuf};

use super::encoding::{UnreadableRecord, extend};

pub(super) const FORMAT: u8 = 2;

pub(super) fn translate_record(bytes: &[u8]) -> Result<Vec<u8>, UnreadableRecord> {
    let record: Record = postcard::from_bytes(bytes).map_err(UnreadableRecord::unknown)?;
    Ok(extend(Vec::new(), &record))
}

/// Also returns the bytes after the point.
pub(super) fn translate_restore_point(bytes: &[u8]) -> Result<(Vec<u8>, &[u8]), UnreadableRecord> {
    let (point, rest): (RestorePoint, _) =
        postcard::take_from_bytes(bytes).map_err(UnreadableRecord::unknown)?;
    Ok((extend(Vec::new(), &point), rest))
}

/// For a record's last field, which the earliest builds did not write.
#[allow(clippy::unnecessary_wraps, reason = "serde expects a result")]
fn unless_ended<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

type RequestHash = ByteArray<16>;

#[derive(Serialize, Deserialize)]
enum Record {
    View(View),
    #[serde(rename = "_0")]
    Cut(Box<Cut>),
    CrashReport(CrashReport),
    Intent(Intent),
    Drain(Drain),
    ScreenedBatch(ScreenedBatch),
    Lease(Lease),
    Upgrade(Upgrade),
    UpgradeRefusal(UpgradeRefusal),
}

#[derive(Serialize, Deserialize)]
struct RestorePoint {
    epoch: u64,
    time: u64,
    secret: [u8; 16],
    placement: Placement,
    schema: SchemaHistory,
    view: u64,
}

#[derive(Serialize, Deserialize)]
struct View {
    number: u64,
    members: Vec<Member>,
    placement: Placement,
    secret: [u8; 16],
}

#[derive(Serialize, Deserialize)]
struct Member {
    #[serde(rename = "_0")]
    name: String,
    #[serde(rename = "_1")]
    incarnation: u64,
    #[serde(rename = "_2")]
    address: String,
    #[serde(rename = "_3")]
    machine: Option<String>,
    #[serde(rename = "_4")]
    version: u64,
}

#[derive(Serialize, Deserialize)]
struct Placement {
    workers: u16,
    owners: Vec<u16>,
}

#[derive(Serialize, Deserialize)]
struct Cut {
    #[serde(rename = "_0")]
    view: u64,
    #[serde(rename = "_1")]
    epoch: u64,
    #[serde(rename = "_2")]
    previous: u128,
    #[serde(rename = "_3")]
    inputs: Vec<(u16, Vec<InputRecord>)>,
    #[serde(rename = "_4")]
    ends: Vec<u64>,
    #[serde(rename = "_5")]
    stamp: Stamp,
    #[serde(rename = "_6")]
    plan: ByteBuf,
    #[serde(rename = "_7")]
    digest: u64,
    #[serde(rename = "_8")]
    application: u64,
    #[serde(rename = "_9")]
    max_epochs: u32,
    #[serde(rename = "_10")]
    busy_permille: u32,
    #[serde(rename = "_11")]
    draining: bool,
    #[serde(rename = "_12")]
    quiesced: bool,
    #[serde(rename = "_13")]
    events: EventProgress,
    #[serde(rename = "_14")]
    checkpoint: Option<Checkpoint>,
    #[serde(rename = "_15")]
    metadata: Metadata,
}

#[derive(Serialize, Deserialize)]
enum InputRecord {
    #[serde(rename = "_0")]
    At(u64, Option<Range<usize>>),
    #[serde(rename = "_1")]
    Inline(ByteBuf),
}

#[derive(Serialize, Deserialize)]
struct Stamp {
    #[serde(rename = "_0")]
    time: u64,
    #[serde(rename = "_1")]
    seed: u64,
}

#[derive(Serialize, Deserialize)]
struct EventProgress {
    #[serde(rename = "_0")]
    unpublished: BTreeMap<String, u64>,
    #[serde(rename = "_1")]
    ends: BTreeMap<String, Vec<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    epoch: u64,
    view: View,
}

#[derive(Serialize, Deserialize)]
struct Metadata {
    quarantine: Quarantine,
    checkpoint_cut: u64,
    schema: SchemaHistory,
    topic_ends: BTreeMap<String, (Vec<u64>, u64)>,
    restored_epoch: u64,
    releases: Vec<Release>,
    #[serde(deserialize_with = "unless_ended")]
    voters: Voters,
}

#[derive(Serialize, Deserialize)]
struct Release {
    id: u64,
    since: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Voters {
    machines: u16,
    shrank_at: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct SchemaHistory {
    types: Vec<Named<Vec<Named<Vec<String>>>>>,
    versions: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Named<T> {
    #[serde(rename = "_0")]
    name: String,
    #[serde(rename = "_1")]
    stored: String,
    #[serde(rename = "_2")]
    claim: Claim,
    #[serde(rename = "_3")]
    parts: T,
}

#[derive(Serialize, Deserialize)]
enum Claim {
    #[serde(rename = "_0")]
    Implicit,
    #[serde(rename = "_1")]
    Explicit,
    #[serde(rename = "_2")]
    Dropped,
}

#[derive(Serialize, Deserialize)]
struct Quarantine {
    suspects: BTreeMap<RequestHash, Suspect>,
    set_aside: Vec<RequestHash>,
    breaker_until: u64,
    was_hang: bool,
    strikes: Strikes,
}

#[derive(Serialize, Deserialize)]
struct Suspect {
    #[serde(rename = "_0")]
    reporter: String,
    #[serde(rename = "_1")]
    view: u64,
    #[serde(rename = "_2")]
    function: Option<u16>,
    #[serde(rename = "_3")]
    ending: Ending,
    #[serde(rename = "_4")]
    further_kills: u8,
    #[serde(rename = "_5")]
    is_confirmed: bool,
    #[serde(rename = "_6")]
    expires: u64,
}

#[derive(Serialize, Deserialize)]
enum Ending {
    Stopped,
    Killed,
    StoppedAt(u32),
}

#[derive(Serialize, Deserialize)]
struct Strikes {
    struck: BTreeMap<RequestHash, Struck>,
    short_views: u8,
    cuts: u32,
    first_cut: u64,
    last_cut: u64,
}

#[derive(Serialize, Deserialize)]
struct Struck {
    #[serde(rename = "_0")]
    strikes: u8,
    #[serde(rename = "_1")]
    strikes_alone: u8,
    #[serde(rename = "_2")]
    group: usize,
    #[serde(rename = "_3")]
    view: u64,
    #[serde(rename = "_4")]
    since: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct CrashReport {
    request: RequestHash,
    function: Option<u16>,
    crash_kind: CrashKind,
    is_isolated_retry: bool,
    worker: String,
    view: u64,
    #[serde(deserialize_with = "unless_ended")]
    reach: u32,
}

#[derive(Serialize, Deserialize)]
enum CrashKind {
    Hung,
    OverMemoryLimit,
    Crashed,
    Killed,
}

#[derive(Serialize, Deserialize)]
struct Intent {
    view: View,
    ready: bool,
}

#[derive(Serialize, Deserialize)]
struct Drain {
    version: u64,
}

#[derive(Serialize, Deserialize)]
struct ScreenedBatch {
    view: u64,
    worker: u16,
    number: u32,
    requests: Vec<RequestHash>,
}

#[derive(Serialize, Deserialize)]
struct Lease {
    id: u64,
    purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    Checkpoints,
    Pin(Checkpoint),
    Purge(u64),
    Released,
}

#[derive(Serialize, Deserialize)]
struct Upgrade {
    from: u64,
    to: u64,
    workers: Option<u16>,
    is_stopped: bool,
}

#[derive(Serialize, Deserialize)]
struct UpgradeRefusal {
    version: u64,
    reason: String,
}
