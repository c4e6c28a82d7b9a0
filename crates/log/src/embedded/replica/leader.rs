//! Serves clients for as long as this replica leads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_assembly::Span;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::command::{Command, Index, Outcome};
use super::copies::Copies;
use super::ledger::Ledger;
use super::peers::PeerRequest;
use super::{REPLICAS, Replica};
use crate::embedded::cuts::Cuts;
use crate::embedded::delivery::input_pause;
use crate::embedded::folder::Identity;
use crate::embedded::frame;
use crate::embedded::intake::Intake;
use crate::embedded::room::{Gauge, Room};
use crate::embedded::service::{Appended, AppendedToShards, Channel, Form, Service};
use crate::embedded::stale_copy::Starts;
use crate::embedded::topics::Replicas;
use crate::embedded::wire::{Bounds, within};
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Offset, Stage, Stream};

pub(super) struct Leader {
    replica: Arc<Replica>,
    identity: Identity,
    starts: Starts,
    pub(super) since: Instant,
    pub(super) deposed: CancellationToken,
    pub(super) room: Gauge,
    cuts: Cuts,
    intake: Intake,
    /// Bounds the bytes that are not committed yet, for the control log and for all else.
    control_room: Arc<Semaphore>,
    bulk_room: Arc<Semaphore>,
}

pub(in crate::embedded) fn not_leading() -> LogError {
    LogError::unavailable("this replica does not lead the log")
}

/// Queues `command` in Raft, and returns a future for its outcome.
async fn propose(
    replica: &Replica,
    command: Command,
) -> Result<impl Future<Output = Result<Outcome, LogError>> + use<>, LogError> {
    let raft = replica.raft()?;
    // Raft refuses commands while no follower has answered lately. That mostly passes in a moment.
    let mut metrics = raft.metrics();
    loop {
        let (leads, heard) = {
            let metrics = metrics.borrow_and_update();
            (metrics.state.is_leader(), metrics.last_quorum_acked)
        };
        let lease = TUNING.replica.election_timeout.end - TUNING.replica.election_timeout.start;
        if !leads || heard.is_some_and(|heard| openraft::Instant::elapsed(&*heard) < lease) {
            break;
        }
        metrics.changed().await.map_err(LogError::unavailable)?;
    }
    let (responder, outcome) = ProgressResponder::complete_only();
    raft.client_write_ff(command, Some(responder)).await.map_err(LogError::unavailable)?;
    Ok(async { Ok(outcome.await.map_err(LogError::unavailable)?.map_err(|_| not_leading())?.data) })
}

impl Leader {
    /// Begins a run. Once that is committed, the ledger has all that earlier leaders acknowledged.
    pub(super) async fn begin(replica: Arc<Replica>) -> Result<Leader, LogError> {
        let shards = replica.archive.store.folder.identity.shards;
        let (nonce, identity) = (rand::random(), Identity { nonce: rand::random(), shards });
        let outcome = propose(&replica, Command::Begin { nonce, identity }).await?.await?;
        let head = replica.archive.ledger.lock().head.clone();
        let starts = Starts::of(head.starts).filter(|it| Some(it.present()) == outcome.run);
        let (starts, identity) = starts.zip(head.identity).ok_or_else(not_leading)?;
        let [control_room, bulk_room] =
            [TUNING.max_pending_bytes, TUNING.replica.bulk_window_bytes]
                .map(|it| Semaphore::new(it).into());
        let room = Gauge::new(Room::of(&replica.store().folder).await);
        let (since, deposed, cuts) = (Instant::now(), CancellationToken::new(), Cuts::default());
        Ok(Leader {
            replica,
            identity,
            starts,
            since,
            deposed,
            room,
            cuts,
            intake: Intake::default(),
            control_room,
            bulk_room,
        })
    }

    /// Reads the ledger, unless a later run has begun. A client must know in which run it saw a record.
    fn look<T>(&self, read: impl FnOnce(&Ledger) -> T) -> Result<T, LogError> {
        let ledger = self.replica.archive.ledger.lock();
        (ledger.run() == Some(self.starts.present())).then(|| read(&ledger)).ok_or_else(not_leading)
    }

    /// For a command that has one position.
    async fn submit(&self, command: Command) -> Result<Appended, LogError> {
        Ok(self.submit_any(command).await?.map(|positions| Ok(positions?[0])).boxed())
    }

    async fn submit_any(&self, command: Command) -> Result<AppendedToShards, LogError> {
        let (room, bytes) = match command.is_bulk() {
            true => (&self.bulk_room, command.weight().min(TUNING.replica.bulk_window_bytes)),
            false => (&self.control_room, command.weight()),
        };
        let stage = match &command {
            Command::Append(Channel::Stream(Stream::Control), ..) => Some(Stage::ControlCommit),
            other => other.records().first().map(|_| Stage::InputCommit),
        };
        let held = self.intake.hold();
        let (stages, began) = (self.replica.archive.journal.stages().clone(), Instant::now());
        let permit = room.clone().acquire_many_owned(bytes as u32);
        let permit = self.deposed.run_until_cancelled(permit).await.ok_or_else(not_leading)?;
        let (outcome, run) = (propose(&self.replica, command).await?, self.starts.present());
        let position = async move {
            let outcome = outcome.await?;
            drop((permit, held));
            stage.into_iter().for_each(|stage| stages.record(stage, began));
            if outcome.run == Some(run) { outcome.positions } else { Err(not_leading()) }
        };
        Ok(position.boxed())
    }

    /// For a command that has not come through the intake.
    async fn submit_if_open(&self, command: Command) -> Result<Appended, LogError> {
        if self.intake.is_closed() { Err(not_leading()) } else { self.submit(command).await }
    }

    /// Has every replica delete its journal up to the returned index.
    pub(super) async fn empty_journals(&self) -> Result<Index, LogError> {
        let commit = async { self.submit_if_open(Command::Erase).await?.await };
        within(TUNING.replica.erasure_timeout, commit).await
    }

    /// The addresses of those that may still have entries from before `index`.
    pub(super) async fn late_replicas(&self, index: Index, among: Replicas) -> Vec<String> {
        let peers = &self.replica.peers;
        let is_late = async |number| match number == peers.own {
            true => self.replica.erased_before() < index,
            false => (peers.ask::<Index>(number, &PeerRequest::Erased).await)
                .map_or(among == Replicas::All, |erased| erased < index),
        };
        let seats = join_all((0..REPLICAS).map(is_late)).await.into_iter().zip(peers.seats());
        seats.filter(|(is_late, _)| *is_late).map(|(_, seat)| seat.address).collect()
    }

    /// Waits for the record at `from`. Returns a batch of frames, and the offset after it.
    async fn frames(
        &self,
        channel: &Channel,
        from: Offset,
        form: Form,
    ) -> Result<(Bytes, Offset), LogError> {
        let archive = &self.replica.archive;
        loop {
            let found = self.look(|ledger| {
                let extent = ledger.channels.get(channel)?;
                let places = extent.batch(from, TUNING.read_batch_bytes);
                let is_bare =
                    form == Form::Bare && places.first().is_some_and(|it| it.bare.is_some());
                let bare = is_bare.then(|| frame::encode_batch(from, extent.bare_records(from)));
                Some((extent.bounds.clone(), places, bare, extent.growth.subscribe()))
            });
            let (bounds, mut places, bare, mut growth) = found?.ok_or_else(|| channel.missing())?;
            if from < bounds.start {
                return Err(LogError::Trimmed { wanted: from, first: bounds.start });
            } else if from >= bounds.end {
                growth.changed().await.map_err(|_| not_leading())?;
                continue;
            } else if let Some(batch) = bare {
                return Ok(batch);
            } else if places.is_empty() {
                let read = archive.store.read_checked(channel, from, form).await;
                return read.map_err(|error| self.replica.health.absorb(error));
            } else if form == Form::Bare {
                places.truncate(places.iter().take_while(|it| it.bare.is_none()).count());
            }
            let mut records =
                archive.journal.records(&places, from).await.map_err(LogError::unavailable)?;
            // The frames of a single entry may be more than a message holds.
            let mut bytes = 0;
            records.retain(|record| {
                let has_room = bytes < MAX_RECORD_BYTES / 2;
                bytes += frame::HEADER_BYTES + record.bytes.len();
                has_room
            });
            if !records.is_empty() {
                let frames = frame::encode_all(from, records.iter().map(|record| &record.bytes));
                return Ok((frames.into(), from + records.len() as u64));
            }
        }
    }
}

#[async_trait]
impl Service for Leader {
    fn starts(&self) -> &Starts {
        &self.starts
    }

    fn room(&self) -> &Gauge {
        &self.room
    }

    fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    fn intake(&self) -> &Intake {
        &self.intake
    }

    fn input_pause(&self) -> Duration {
        input_pause(
            self.replica.archive.journal.stages().recent_input_commit(),
            self.cuts.interval(),
        )
    }

    fn end(&self) -> CancellationToken {
        self.deposed.clone()
    }

    async fn confirm(&self) -> Result<(), LogError> {
        let raft = self.replica.raft()?;
        let confirm = async {
            // A round fails if no follower answers it within the lease.
            while raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
                sleep(TUNING.replica.heartbeat).await;
            }
            self.look(|_| ())
        };
        let confirmed = self.deposed.run_until_cancelled(within(TUNING.timeout, confirm)).await;
        confirmed.ok_or_else(not_leading)?
    }

    async fn confirm_lately(&self) -> Result<(), LogError> {
        let heard = self.replica.raft()?.metrics().borrow_watched().last_quorum_acked;
        let lately = TUNING.replica.election_timeout.start;
        match heard.is_some_and(|heard| openraft::Instant::elapsed(&*heard) < lately) {
            true => self.look(|_| ()),
            false => self.confirm().await,
        }
    }

    async fn append(&self, channel: &Channel, records: Vec<Bytes>) -> Result<Appended, LogError> {
        self.submit(Command::Append(channel.clone(), records, None)).await
    }

    async fn append_copied(
        &self,
        channel: &Channel,
        record: Bytes,
        spans: Vec<Span>,
    ) -> Result<Appended, LogError> {
        let copies = Copies::of(&record, spans);
        self.submit(Command::Append(channel.clone(), vec![record], copies)).await
    }

    async fn append_to_shards(
        &self,
        shards: Vec<u16>,
        records: Vec<Bytes>,
    ) -> Result<AppendedToShards, LogError> {
        self.submit_any(Command::to_shards(shards, records)).await
    }

    fn read(
        self: Arc<Self>,
        channel: Channel,
        from: Offset,
        form: Form,
    ) -> BoxStream<'static, Result<(Bytes, Offset), LogError>> {
        let batches =
            stream::try_unfold((self, channel, from), move |(leader, channel, from)| async move {
                let (frames, next) = leader.frames(&channel, from, form).await?;
                Ok(Some(((frames, next), (leader, channel, next))))
            });
        batches.boxed()
    }

    async fn bounds(&self, channel: &Channel) -> Result<Option<Bounds>, LogError> {
        self.confirm().await?;
        self.look(|ledger| ledger.channels.get(channel).map(|extent| extent.bounds.clone()))
    }

    fn control_bounds(&self) -> Result<Bounds, LogError> {
        self.look(|ledger| ledger.channels[&Channel::Stream(Stream::Control)].bounds.clone())
    }

    async fn trim(&self, channel: &Channel, first: Offset) -> Result<(), LogError> {
        self.submit_if_open(Command::Trim(channel.clone(), first)).await?.await.map(drop)
    }

    /// The stream's records move to its own files, from which a trim erases them exactly.
    async fn roll(&self, _: Stream) -> Result<(), LogError> {
        self.erase_trimmed(Replicas::Answering).await
    }

    async fn erase_trimmed(&self, on: Replicas) -> Result<(), LogError> {
        let (began, index) = (Instant::now(), self.empty_journals().await?);
        loop {
            let late = self.late_replicas(index, on).await;
            if late.is_empty() {
                return Ok(());
            } else if began.elapsed() > TUNING.replica.erasure_timeout {
                return Err(LogError::unavailable(format!(
                    "deleted records may still be on the disk of its replica at {}",
                    late.join(" and at ")
                )));
            }
            sleep(TUNING.embedded.reconnect_pause).await;
        }
    }

    async fn topics(&self) -> Result<Vec<String>, LogError> {
        self.confirm().await?;
        let name = |channel: &Channel| match channel {
            Channel::Topic(name) => Some(name.clone()),
            Channel::Stream(_) => None,
        };
        self.look(|ledger| ledger.channels.keys().filter_map(name).collect())
    }

    /// A replicated topic is never made again: a replica that has lost it copies it from the others.
    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        let incarnation =
            xxhash_rust::xxh3::xxh3_64_with_seed(topic.as_bytes(), self.identity.nonce);
        Ok(self.bounds(&Channel::Topic(topic.into())).await?.map(|_| incarnation))
    }
}
