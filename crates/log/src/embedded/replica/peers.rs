//! Connections between replicas: who may open one, and what is said on it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::archive::Archive;
use super::command::{LogId, Types, Vote};
use super::guard::are_different_logs;
use super::ledger::Summary;
use super::seats::{REPLICAS, Seat, Seats};
use super::succession::{begin_former_addresses, note_former_addresses};
use crate::LogError;
use crate::embedded::folder::{self, Identity};
use crate::embedded::wire::{self, Connection, Request, within};
use crate::tuning::TUNING;
use epochwright_link::Links;

/// Opens a connection between replicas. It is answered with a [`Refusal`], or with none.
#[derive(Serialize, Deserialize)]
pub(in crate::embedded) struct Hello {
    pub(super) from: usize,
    to: usize,
    seat: Seat,
    /// That of the seat which is called, as far as the caller knows.
    expected_generation: u64,
    shards: u16,
    pub(super) identity: Option<Identity>,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("the replica at {} has this one's number. Stop this one, or stop that one and empty this one's folder", .0.address)]
    Replaced(Seat),
    #[error(
        "the replicas disagree about their numbers; give all the same --replicas, in one order"
    )]
    WrongNumber,
    #[error("it has {0} shards; start this replica with an empty folder and --shards {0}")]
    WrongShards(u16),
    #[error("its folder is older than the last that took part")]
    Outdated,
    #[error(transparent)]
    Failed(#[from] LogError),
}

#[derive(Serialize, Deserialize)]
pub(super) enum PeerRequest {
    /// Answered with a standing, and the holders of the seats.
    Standing,
    /// Answered with the index before which no entry is on the disk.
    Erased,
    /// Answered with whether a client has lately asked this follower to take over.
    IsWanted,
    /// Answered with whether the peer would [vote](super::elections) for a journal with this end. The time is
    /// the sender's limit for the leader's silence.
    Canvass(Option<LogId>, Duration),
    Vote(VoteRequest<Types>),
    Heartbeat(AppendEntriesRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// From now on the connection carries only pipelined appends.
    Appends,
    /// The steps of [catching up](super::catch_up) follow.
    Snapshot(Vote, Summary),
    /// Answered with the [room](crate::embedded::room) on the disk.
    Room,
    /// Answered with what the peer knows to be [committed](super::commits).
    Seen,
    /// The log lacks acknowledged records. Answered with `()`, once the peer has stored that.
    Alarm,
    /// With the sender's mean [round trip](super::round_trips). Answered with the peer's.
    Echo(Option<Duration>),
    /// The leader is about to [hand over](super::transfer). Answered with whether the peer may lead.
    Inherit(Duration),
}

pub(super) struct Peers {
    pub(super) own: usize,
    pub(super) links: Links,
    archive: Arc<Archive>,
    /// Each token ends the connections with a seat's holder, once it is replaced.
    seats: Mutex<(Seats, [CancellationToken; REPLICAS])>,
    /// For each peer, connections that were opened for an election. They are closed if none comes.
    spares: [Mutex<Vec<Connection>>; REPLICAS],
    /// Held while there may be any.
    sparing: [Arc<Semaphore>; REPLICAS],
    /// Notified when a peer knows a later holder of this replica's seat, at this replica's address.
    pub(super) outdated: Notify,
}

impl Peers {
    /// Also returns false if the witness knows of later seats than the disk.
    pub(super) fn open(
        links: Links,
        archive: Arc<Archive>,
        own: usize,
        addresses: [String; REPLICAS],
    ) -> io::Result<(Peers, bool)> {
        let file = archive.store.folder.file("seats");
        let seats = folder::load_or_save(&file, Seats::new(addresses.clone()))?;
        if seats.are_reordered(&addresses) {
            return Err(io::Error::other("--replicas has another order than at the last start"));
        }
        // A full disk must not keep a replica from starting.
        begin_former_addresses(&archive.store.folder, &seats).ok();
        let has_kept = archive.journal.witness().note_seats(seats.generations());
        let seats = Mutex::new((seats, Default::default()));
        let (spares, sparing) =
            (Default::default(), [(); REPLICAS].map(|()| Semaphore::new(1).into()));
        let peers = Peers { own, links, archive, seats, spares, sparing, outdated: Notify::new() };
        peers.update(|seats| seats.configure(own, addresses))?;
        Ok((peers, has_kept))
    }

    pub(super) fn others(&self) -> [usize; 2] {
        [1, 2].map(|step| (self.own + step) % REPLICAS)
    }

    pub(super) fn seats(&self) -> [Seat; REPLICAS] {
        self.seats.lock().0.held.clone()
    }

    /// Changes the seats durably, on a full disk too. That blocks, but only when a replica joins.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut Seats) -> T) -> io::Result<T> {
        let (seats, tokens) = &mut *self.seats.lock();
        let mut changed = seats.clone();
        let outcome = change(&mut changed);
        if changed != *seats {
            folder::overwrite(&self.archive.store.folder.file("seats"), &changed)?;
            self.archive.journal.witness().note_seats(changed.generations());
            for (replica, (old, new)) in seats.held.iter().zip(&changed.held).enumerate() {
                if old.address != new.address {
                    tracing::info!(replica, address = new.address, "a replica has a new address");
                }
                // An address of generation 0 was only on a command line, and has never held the seat.
                if old.address != new.address && old.generation > 0 {
                    // A full disk must not keep a replacement out.
                    note_former_addresses(
                        &self.archive.store.folder,
                        [(replica, old.address.clone())],
                    )
                    .ok();
                }
                if old != new {
                    std::mem::take(&mut tokens[replica]).cancel();
                }
            }
            *seats = changed;
        }
        Ok(outcome)
    }

    /// Ends all connections with this peer.
    pub(super) fn hang_up(&self, peer: usize) {
        std::mem::take(&mut self.seats.lock().1[peer]).cancel();
    }

    /// Returns the token that ends the caller's connection.
    pub(super) fn admit(&self, hello: &Hello) -> Result<CancellationToken, Refusal> {
        let shards = self.archive.store.folder.identity.shards;
        if hello.to != self.own || !self.others().contains(&hello.from) {
            return Err(Refusal::WrongNumber);
        }
        if hello.shards != shards {
            return Err(Refusal::WrongShards(shards));
        }
        if are_different_logs(self.archive.ledger.lock().head.identity, hello.identity) {
            // It gets no seat, and only the answers that show it its mistake.
            return Ok(CancellationToken::new());
        }
        self.update(|seats| seats.learn(hello.from, &hello.seat)).map_err(LogError::unavailable)?;
        let (seats, tokens) = &*self.seats.lock();
        match &seats.held[hello.from] {
            holder if *holder != hello.seat => Err(Refusal::Replaced(holder.clone())),
            _ if seats.held[self.own].generation < hello.expected_generation => {
                Err(Refusal::Outdated)
            }
            _ => Ok(tokens[hello.from].clone()),
        }
    }

    pub(super) async fn dial(&self, to: usize) -> Result<Connection, Refusal> {
        let (Seat { address, generation: expected_generation }, seat, token) = {
            let (seats, tokens) = &*self.seats.lock();
            (seats.held[to].clone(), seats.held[self.own].clone(), tokens[to].clone())
        };
        let identity = self.archive.ledger.lock().head.identity;
        let shards = self.archive.store.folder.identity.shards;
        let (from, own_address) = (self.own, seat.address.clone());
        let hello = Request::Peer(Hello { from, to, seat, expected_generation, shards, identity });
        let open = async {
            let mut connection =
                wire::open(&self.links, &address, token, &hello, &Default::default()).await?;
            Ok((connection.0.receive::<Option<Refusal>>().await?, connection))
        };
        let (refusal, connection) = within(TUNING.embedded.heartbeat, open).await?;
        if matches!(&refusal, Some(Refusal::Replaced(holder)) if holder.address == own_address) {
            self.outdated.notify_waiters();
        }
        refusal.map_or(Ok(connection), Err)
    }

    /// Connects ahead for a vote, for a first append, for the later ones and for heartbeats.
    pub(super) fn open_spares(self: &Arc<Self>, to: usize, stopping: CancellationToken) {
        let Ok(turn) = self.sparing[to].clone().try_acquire_owned() else { return };
        let peers = self.clone();
        tokio::spawn(stopping.run_until_cancelled_owned(async move {
            let open = async || {
                let connection = peers.dial(to).await;
                peers.spares[to].lock().extend(connection);
            };
            tokio::join!(
                open(),
                open(),
                open(),
                open(),
                sleep(TUNING.replica.election_timeout.start * 3)
            );
            peers.spares[to].lock().clear();
            drop(turn);
        }));
    }

    pub(super) async fn spare_or_dial(&self, to: usize) -> Result<Connection, Refusal> {
        let spare = self.spares[to].lock().pop();
        match spare {
            Some(connection) => Ok(connection),
            None => self.dial(to).await,
        }
    }

    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        to: usize,
        request: &PeerRequest,
    ) -> Result<T, Refusal> {
        let mut connection = self.dial(to).await?;
        Ok(within(TUNING.embedded.heartbeat, exchange(&mut connection, request)).await?)
    }
}

pub(super) async fn exchange<T: DeserializeOwned>(
    (incoming, outgoing): &mut Connection,
    request: &PeerRequest,
) -> Result<T, LogError> {
    outgoing.send(request).await?;
    incoming.receive().await
}
