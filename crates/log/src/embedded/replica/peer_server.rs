//! Answers a peer's messages.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::{StreamExt, stream};
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, StreamAppendResult, VoteResponse};
use tokio::sync::watch;

use super::archive::snapshot_of;
use super::catch_up::{self, Step};
use super::command::{Entry, Index, Types, weight_of};
use super::copies::Omission;
use super::guard::are_different_logs;
use super::peers::{Hello, PeerRequest, Refusal};
use super::{Raft, Replica};
use crate::embedded::room::Room;
use crate::embedded::wire::{self, Connection, Incoming};
use crate::tuning::TUNING;
use crate::{LogError, Stage};

impl Replica {
    /// An error only explains why the connection ended.
    pub(in crate::embedded) async fn serve_peer(
        self: &Arc<Self>,
        hello: Hello,
        mut connection: Connection,
    ) -> Result<(), LogError> {
        match self.peers.admit(&hello) {
            Ok(token) => wire::end_with(&mut connection, token),
            Err(refusal) => return connection.1.send(&Some(refusal)).await,
        }
        connection.1.send(&None::<Refusal>).await?;
        loop {
            let (request, outgoing) = (connection.0.receive().await?, &mut connection.1);
            let raft = match are_different_logs(self.identity(), hello.identity) {
                true => Err(LogError::unavailable("that is a replica of another log")),
                false => self.raft(),
            };
            match request {
                PeerRequest::Standing => {
                    outgoing.send(&(self.standing(), self.peers.seats())).await?
                }
                PeerRequest::Erased => outgoing.send(&self.erased_before()).await?,
                PeerRequest::Room => outgoing.send(&Room::of(&self.store().folder).await).await?,
                PeerRequest::Seen => {
                    let seen = self.archive.ledger.lock().seen();
                    outgoing.send(&raft.map(|_| seen)?).await?
                }
                PeerRequest::Alarm => {
                    raft?;
                    self.alarm.raise(None);
                    outgoing.send(&()).await?
                }
                PeerRequest::Echo(mean) => {
                    let own = self.round_trips.lock().swap(self.peers.own, hello.from, mean);
                    outgoing.send(&own).await?
                }
                PeerRequest::Inherit(patience) => {
                    outgoing.send(&(raft.is_ok() && self.may_inherit(patience).await)).await?
                }
                PeerRequest::IsWanted => {
                    self.was_asked.store(true, Ordering::SeqCst);
                    outgoing.send(&self.is_wanted()).await?
                }
                PeerRequest::Canvass(last, limit) => {
                    outgoing.send(&(raft.is_ok() && self.would_vote_for(last, limit).await)).await?
                }
                PeerRequest::Vote(request) if !self.may_help(request.last_log_id) => {
                    let (vote, last) = self.archive.journal.newest();
                    let vote = vote.ok_or(LogError::unavailable("this replica has no vote"))?;
                    outgoing.send(&VoteResponse::<Types>::new(vote, last, false)).await?
                }
                PeerRequest::Vote(mut request) => {
                    self.waive_lease(&mut request);
                    let answer = raft?.vote(request).await.map_err(LogError::unavailable)?;
                    outgoing.send(&answer).await?
                }
                PeerRequest::Heartbeat(request) => {
                    let raft = raft?;
                    self.hear(request.vote);
                    let answer =
                        raft.append_entries(request).await.map_err(LogError::unavailable)?;
                    outgoing.send::<StreamAppendResult<Types>>(&answer.map_err(Into::into)).await?
                }
                PeerRequest::Transfer(_) if !self.may_lead() => return Ok(()),
                PeerRequest::Transfer(request) => {
                    let answer = raft?.handle_transfer_leader(request).await;
                    outgoing.send(&answer.map_err(LogError::unavailable)?).await?
                }
                PeerRequest::Appends => return take_appends(self.clone(), raft?, connection).await,
                PeerRequest::Snapshot(vote, mut summary) => {
                    let raft = raft?;
                    self.archive.ledger.lock().make_way_for(&summary);
                    let fetched =
                        catch_up::fetch(&self.archive.store, &mut summary, &mut connection).await;
                    self.health.note_fetch(fetched.as_ref().err());
                    fetched.map_err(|error| self.health.absorb(error))?;
                    let answer = raft.install_full_snapshot(vote, snapshot_of(summary)).await;
                    connection
                        .1
                        .send(&Step::Done(answer.map_err(LogError::unavailable)?.vote))
                        .await?
                }
            }
        }
    }
}

async fn take_appends(
    replica: Arc<Replica>,
    raft: &Raft,
    (mut incoming, mut outgoing): Connection,
) -> Result<(), LogError> {
    incoming.double_limit();
    // Raft's queues count requests, whatever their size. So the rest waits in the leader's journal.
    let (acknowledged, window) = watch::channel(Window::default());
    let failure = Arc::new(OnceLock::new());
    let requests = stream::unfold(
        (incoming, acknowledged.clone(), window, replica, failure.clone()),
        |(mut incoming, received, mut window, replica, failure)| async {
            window.wait_for(Window::has_room).await.ok()?;
            let request = next_request(&replica, &mut incoming).await;
            let request = request.map_err(|error| failure.set(error)).ok()??;
            received.send_modify(|window| window.add(&request.entries));
            Some((request, (incoming, received, window, replica, failure)))
        },
    );
    let merged = requests.ready_chunks(TUNING.replica.max_merged_requests).map(merge);
    let mut answers = pin!(
        raft.stream_append(merged.flat_map(stream::iter))
            .ready_chunks(TUNING.replica.max_merged_requests)
    );
    // An acknowledgement covers all before it, and a refusal is the last answer.
    while let Some(answer) = answers.next().await.and_then(|mut ready| ready.pop()) {
        let answer: StreamAppendResult<Types> =
            answer.map_err(LogError::unavailable)?.map_err(Into::into);
        if let Ok(last) = &answer {
            acknowledged.send_modify(|window| window.remove_before(last.next_index()));
        }
        outgoing.send(&Some(answer)).await?;
    }
    match failure.get() {
        // Only a broken connection makes the leader send its entries again at once.
        Some(error) => Err(error.clone()),
        None => outgoing.send(&None::<()>).await,
    }
}

async fn next_request(
    replica: &Replica,
    incoming: &mut Incoming,
) -> Result<Option<AppendEntriesRequest<Types>>, LogError> {
    let message: Option<(AppendEntriesRequest<Types>, Vec<Omission>, u64)> = incoming.receive().await?;
    let Some((mut request, omissions, epoch)) = message else { return Ok(None) };
    crate::flip::set(epoch, false);
    replica.hear(request.vote);
    if !omissions.is_empty() {
        let (stages, began) = (replica.archive.journal.stages(), Instant::now());
        if let Err(reason) = replica.copies.restore(&mut request.entries, omissions).await {
            stages.record(Stage::CopyMiss, began);
            tracing::info!(reason, "the leader must send an output in place of its worker's copy");
            return Err(LogError::unavailable(reason));
        }
        stages.record(Stage::CopyWait, began);
    }
    Ok(Some(request))
}

/// The index and the bytes of each entry that was received and is not acknowledged yet.
#[derive(Default)]
struct Window {
    entries: VecDeque<(Index, usize)>,
    bytes: usize,
}

impl Window {
    fn has_room(&self) -> bool {
        self.bytes < TUNING.max_pending_bytes
    }

    fn add(&mut self, entries: &[Entry]) {
        self.entries.extend(entries.iter().map(|entry| (entry.log_id.index, weight_of(entry))));
        self.bytes += entries.iter().map(weight_of).sum::<usize>();
    }

    fn remove_before(&mut self, end: Index) {
        while let Some((_, bytes)) = self.entries.pop_front_if(|(index, _)| *index < end) {
            self.bytes -= bytes;
        }
    }
}

/// Raft lets only 64 requests wait for a sync, so those that have queued up are joined.
fn merge(requests: Vec<AppendEntriesRequest<Types>>) -> Vec<AppendEntriesRequest<Types>> {
    let mut merged: Vec<AppendEntriesRequest<Types>> = Vec::new();
    for request in requests {
        match merged.last_mut() {
            Some(last)
                if last.vote == request.vote && last.last_log_id() == request.prev_log_id =>
            {
                last.entries.extend(request.entries);
                last.leader_commit = request.leader_commit;
            }
            _ => merged.push(request),
        }
    }
    merged
}
