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
use tokio::time::{timeout, timeout_at};

use super::ahead::{Ahead, Held};
use super::archive::Archive;
use super::catch_up;
use super::command::{LogId, Types, Vote};
use super::health::Health;
use super::ledger::Summary;
use super::peers::{PeerRequest, Peers, exchange};
use crate::LogError;
use crate::embedded::stale_copy::StaleCopyAlarm;
use crate::embedded::wire::{Connection, Incoming, Outgoing, within};
use crate::tuning::TUNING;

#[derive(Clone)]
pub(super) struct Network {
    pub(super) peers: Arc<Peers>,
    pub(super) archive: Arc<Archive>,
    pub(super) health: Arc<Health>,
    pub(super) alarm: Arc<StaleCopyAlarm>,
    pub(super) ahead: Arc<Ahead>,
}

pub(super) struct Peer {
    network: Network,
    number: usize,
    /// Each heartbeat is a stream of one request, which is not worth a connection of its own.
    is_for_heartbeats: bool,
    idle: Option<Connection>,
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
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.is_for_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        Box::pin(async move {
            let (incoming, outgoing) = self.begin(PeerRequest::Appends).await?;
            let awaited = Arc::new(Mutex::new(None));
            let archive = &self.network.archive;
            let answers = stream::try_unfold(
                (incoming, awaited.clone()),
                move |(mut incoming, awaited)| async move {
                    let answer = next_answer(&mut incoming, &awaited, archive).await?;
                    Ok(answer.map(|answer| (answer.map_err(Into::into), (incoming, awaited))))
                },
            );
            let send = send_appends(&self.network, requests, outgoing, awaited);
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

/// FLIP=NAME turns a change off in odd seconds, and OFF=NAME,NAME always.
fn is_off(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<[String; 2]> = std::sync::LazyLock::new(|| {
        ["FLIP", "OFF"].map(|it| std::env::var(it).unwrap_or_default())
    });
    let is_odd = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 2 == 1;
    NAMES[1].contains(name) || is_odd && NAMES[0].contains(name)
}

async fn send_appends(
    Network { archive, ahead, .. }: &Network,
    mut requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
    mut outgoing: Outgoing,
    awaited: Arc<Awaited>,
) -> Result<(), LogError> {
    let (journal, mut held, mut sent) = (&archive.journal, Held::default(), None);
    let (mut has_backlog, mut gather_until) = (true, None);
    loop {
        let next = async {
            if let Some((until, last)) = gather_until.zip(sent) {
                let _ = timeout_at(until, journal.await_urgent(Option::next_index(&last))).await;
            }
            requests.next().await
        };
        let request = tokio::select! {
            biased;
            request = next => request,
            outputs = ahead.news_for(&mut held), if !has_backlog && !is_off("ahead") => {
                within(TUNING.timeout, outgoing.send(&Some(outputs))).await?;
                continue;
            }
        };
        let Some(request) = request else { break };
        let last = request.last_log_id();
        // Followers serve nobody, so news of a commit can wait for the next message.
        if sent.replace(last) == Some(last) {
            continue;
        }
        has_backlog = last != journal.newest().1;
        let spacing = spacing(journal.stages().recent_input_commit());
        gather_until = (!has_backlog && !spacing.is_zero() && !is_off("gather"))
            .then(|| (Instant::now() + spacing).into());
        awaited.lock().get_or_insert_with(|| (None, Instant::now())).0 = last;
        outgoing.send(&Some(ahead.shorten(request, &mut held))).await?;
    }
    awaited.lock().get_or_insert_with(|| (None, Instant::now()));
    outgoing.send(&None::<()>).await
}

/// For how long input is gathered after a message to a follower, unless a cut comes first. A message costs the
/// same with one record as with ten, and so do its sync, its answer and the messages to readers.
fn spacing(commit: Duration) -> Duration {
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
