//! Sends Raft's messages to a peer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EmptyNode, LogIdOptionExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::archive::Archive;
use super::catch_up;
use super::command::{LogId, Types, Vote};
use super::copies;
use super::health::Health;
use super::ledger::Summary;
use super::peers::{PeerRequest, Peers, exchange};
use crate::LogError;
use crate::embedded::stale_copy::StaleCopyAlarm;
use crate::embedded::wire::{Connection, Incoming, within};
use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct Network {
    pub(super) peers: Arc<Peers>,
    pub(super) archive: Arc<Archive>,
    pub(super) health: Arc<Health>,
    pub(super) alarm: Arc<StaleCopyAlarm>,
}

pub(super) struct Peer {
    network: Network,
    number: usize,
    /// Each heartbeat is a stream of one request, which is not worth a connection of its own.
    is_for_heartbeats: bool,
    idle: Option<Connection>,
    /// When a message last left out a copy. If its connection has ended since, that may be why.
    last_omission: Option<tokio::time::Instant>,
}

type Sent<T> = Result<T, RPCError<Types>>;

fn unreachable(error: impl std::error::Error + 'static) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, number: u64, _: &EmptyNode) -> Peer {
        Peer {
            network: self.clone(),
            number: number as usize,
            is_for_heartbeats: false,
            idle: None,
            last_omission: None,
        }
    }

    async fn new_heartbeat_client(&mut self, number: u64, node: &EmptyNode) -> Peer {
        Peer { is_for_heartbeats: true, ..self.new_client(number, node).await }
    }
}

impl Peer {
    async fn call<T: DeserializeOwned>(&mut self, request: PeerRequest) -> Sent<T> {
        let mut connection = match self.idle.take() {
            Some(connection) => connection,
            None => self.network.peers.spare_or_dial(self.number).await.map_err(unreachable)?,
        };
        let answer = within(TUNING.timeout, exchange(&mut connection, &request)).await;
        self.idle = answer.is_ok().then_some(connection);
        Ok(answer.map_err(unreachable)?)
    }

    async fn begin(&self, request: PeerRequest) -> Result<Connection, Unreachable<Types>> {
        let mut connection =
            self.network.peers.spare_or_dial(self.number).await.map_err(unreachable)?;
        let seen = within(TUNING.timeout, exchange(&mut connection, &PeerRequest::Seen)).await;
        let loss = self.network.archive.ledger.lock().find_loss(&seen.map_err(unreachable)?);
        if loss.is_some() {
            self.network.alarm.raise(loss);
            return Err(unreachable(self.network.alarm.error()));
        }
        within(TUNING.timeout, connection.1.send(&request)).await.map_err(unreachable)?;
        Ok(connection)
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Summary;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let answer: StreamAppendResult<Types> = self.call(PeerRequest::Heartbeat(request)).await?;
        Ok(answer.map_err(Into::into))
    }

    /// Each direction carries options, and ends with `None`.
    fn stream_append<'s, S>(
        &'s mut self,
        mut requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.is_for_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        Box::pin(async move {
            let (incoming, mut outgoing) = self.begin(PeerRequest::Appends).await?;
            let awaited = Arc::new(Mutex::new(None));
            let Peer { network: Network { archive, .. }, number, last_omission, .. } = self;
            let (archive, now) = (&*archive, tokio::time::Instant::now());
            let omits_from =
                last_omission.map_or(now, |it| now.max(it + TUNING.replica.copy_pause));
            let answers = stream::try_unfold(
                (incoming, awaited.clone()),
                move |(mut incoming, awaited)| async move {
                    let answer = next_answer(&mut incoming, &awaited, archive).await?;
                    Ok(answer.map(|answer| (answer.map_err(Into::into), (incoming, awaited))))
                },
            );
            let send = async move {
                let mut sent = None;
                while let Some(mut request) = requests.next().await {
                    // Followers serve nobody, so news of a commit can wait for the next message.
                    if sent.replace(request.last_log_id()) == Some(request.last_log_id()) {
                        continue;
                    }
                    awaited.lock().get_or_insert_with(|| (None, Instant::now())).0 =
                        request.last_log_id();
                    let (last, began) = (request.last_log_id(), Instant::now());
                    let has_backlog = last != archive.journal.newest().1;
                    let omissions = copies::shorten(&mut request.entries, *number, omits_from);
                    if !omissions.is_empty() {
                        *last_omission = Some(began.into());
                    }
                    outgoing.send(&Some((request, omissions))).await?;
                    let spacing = spacing(archive.journal.stages().recent_input_commit());
                    if !has_backlog && let Some(left) = spacing.checked_sub(began.elapsed()) {
                        let _ =
                            timeout(left, archive.journal.await_urgent(last.next_index())).await;
                    }
                }
                awaited.lock().get_or_insert_with(|| (None, Instant::now()));
                outgoing.send(&None::<()>).await
            };
            let failure = send.into_stream().filter_map(|sent| ready(sent.err().map(Err)));
            let both = stream::select(failure, answers);
            Ok(both
                .map(|answer| answer.map_err(|error: LogError| unreachable(error).into()))
                .boxed())
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.call(PeerRequest::Vote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        self.call(PeerRequest::Transfer(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Summary>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let mut connection = self.begin(PeerRequest::Snapshot(vote, snapshot.snapshot)).await?;
        tokio::select! {
            closed = cancel => Err(closed.into()),
            vote = catch_up::give(&self.network.archive.store, &self.network.health, &mut connection) => {
                Ok(SnapshotResponse::new(vote.map_err(unreachable)?))
            }
        }
    }
}

/// For how long input is gathered after a message to a follower, unless a cut comes first. A message costs the
/// same with one record as with ten, and so do its sync, its answer and the messages to readers.
fn spacing(commit: Duration) -> Duration {
    if crate::flip::on(4) {
        return Duration::from_micros(2500);
    }
    // A timer is late by half of its millisecond.
    (commit / 3).min(Duration::from_millis(2)).saturating_sub(Duration::from_micros(500))
}

/// The newest entry that a follower has yet to acknowledge, and since when it has been silent.
type Awaited = Mutex<Option<(Option<LogId>, Instant)>>;

/// Gives up on a silent or slow follower, since Raft keeps every entry that is on its way to one.
async fn next_answer(
    incoming: &mut Incoming,
    awaited: &Awaited,
    archive: &Archive,
) -> Result<Option<StreamAppendResult<Types>>, LogError> {
    loop {
        if let Ok(answer) = timeout(
            TUNING.embedded.heartbeat,
            incoming.receive::<Option<StreamAppendResult<Types>>>(),
        )
        .await
        {
            if let Ok(Some(Ok(acknowledged))) = &answer {
                if archive.has_outrun(acknowledged.next_index()) {
                    return Err(LogError::unavailable("the follower is too far behind"));
                }
                let mut awaited = awaited.lock();
                let newest =
                    awaited.map(|(newest, _)| newest).filter(|newest| newest > acknowledged);
                *awaited = newest.map(|newest| (newest, Instant::now()));
            }
            return answer;
        }
        if awaited.lock().is_some_and(|(_, since)| since.elapsed() > TUNING.timeout) {
            return Err(LogError::unavailable("the follower does not answer"));
        }
    }
}
