//! When a process may claim a [seat](super::seats) from its holder.
//!
//! A claim makes the holder's disk worthless, so it is made only if the others can make up for that. A
//! replaced machine that returns with an empty disk looks like a replacement. So the peers remember former
//! addresses, and a process at one of those claims its seat only if its command line names the holder.

use std::collections::BTreeSet;
use std::io;

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::guard::{self, Standing};
use super::joining::TOO_MANY_LOST;
use super::seats::{REPLICAS, Seat, Seats};
use crate::embedded::folder::{self, Folder};
use crate::embedded::leader_watch::{self, Report};
use crate::embedded::wire::Request;
use crate::{LogError, ReplicaState};

const FORMER_ADDRESSES: &str = "former-addresses";

/// Seats, each with an address that it has had.
type FormerAddresses = BTreeSet<(usize, String)>;

/// What a replica tells a process that has no seat yet.
#[derive(Serialize, Deserialize)]
pub(in crate::embedded) struct Survey {
    standing: Standing,
    seats: [Seat; REPLICAS],
    former_addresses: FormerAddresses,
}

fn former_addresses(folder: &Folder) -> FormerAddresses {
    folder::load(&folder.file(FORMER_ADDRESSES)).unwrap_or_default()
}

/// Earlier releases kept no list, but their `seats` may still show a replacement.
pub(super) fn begin_former_addresses(folder: &Folder, seats: &Seats) -> io::Result<()> {
    let known = FormerAddresses::from_iter(seats.superseded());
    folder::load_or_save(&folder.file(FORMER_ADDRESSES), known).map(drop)
}

pub(super) fn note_former_addresses(
    folder: &Folder,
    more: impl IntoIterator<Item = (usize, String)>,
) -> io::Result<()> {
    let mut addresses = former_addresses(folder);
    let known = addresses.len();
    addresses.extend(more);
    if addresses.len() == known {
        return Ok(());
    }
    folder::save(&folder.file(FORMER_ADDRESSES), &addresses)
}

impl Replica {
    pub(in crate::embedded) fn survey(&self) -> Survey {
        let former_addresses = former_addresses(&self.store().folder);
        Survey { standing: self.standing(), seats: self.peers.seats(), former_addresses }
    }

    /// Copies the peers' former addresses, so that those outlast any number of replacements.
    pub(super) async fn learn_former_addresses(&self) {
        for peer in self.peers.others() {
            if let Ok(survey) = self.survey_at(&self.peers.seats()[peer]).await {
                note_former_addresses(&self.store().folder, survey.former_addresses).ok();
            }
        }
    }

    /// Whether to claim this replica's seat from the `holder` that `peer` knows.
    pub(super) async fn may_succeed(
        &self,
        holder: &Seat,
        peer: usize,
        third: usize,
    ) -> anyhow::Result<bool> {
        let (seats, own) = (self.peers.seats(), self.peers.own);
        let address = &seats[own].address;
        if holder.address == *address {
            return Ok(self
                .report_of(holder, own)
                .await
                .is_none_or(|it| it.state == ReplicaState::Waiting));
        }
        if !self.standing().is_empty() {
            return Ok(false);
        }
        let is_held = (self.report_of(holder, own).await)
            .is_some_and(|it| it.state != ReplicaState::Waiting || it.entries > 1);
        let one = self.survey_at(&seats[peer]).await?;
        let other = self.survey_at(&one.seats[third]).await?;
        let former = (own, address.clone());
        ensure!(
            self.replaces.as_ref() == Some(&holder.address)
                || [&one, &other].iter().all(|it| !it.former_addresses.contains(&former)),
            "the replica at this address was replaced by {0}. Stop this one. To replace that one in \
             turn, start this one with --replaces {0}",
            holder.address
        );
        let peers = [one.standing, other.standing];
        if !is_held {
            guard::admit(self.standing(), peers, peers).map_err(|_| anyhow!(TOO_MANY_LOST))?;
        }
        Ok(!is_held)
    }

    pub(super) async fn report_of(&self, holder: &Seat, number: usize) -> Option<Report> {
        let report =
            leader_watch::ask::<Report>(&self.peers.links, &holder.address, Request::Watch);
        report.await.ok().filter(|report| report.number == number)
    }

    async fn survey_at(&self, seat: &Seat) -> Result<Survey, LogError> {
        leader_watch::ask(&self.peers.links, &seat.address, Request::Survey).await
    }
}
