//! Sends a snapshot to a follower whose next entry has left the leader's journal.
//!
//! The leader sends its [`Summary`], and the follower asks for the records that its own files lack.
//! So a short absence costs little however large the topics are, and a broken transfer goes on
//! where it stopped.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::command::Vote;
use super::health::Health;
use super::ledger::Summary;
use crate::embedded::frame;
use crate::embedded::room::Room;
use crate::embedded::service::{Channel, Form};
use crate::embedded::store::Store;
use crate::embedded::wire::{Connection, within};
use crate::tuning::TUNING;
use crate::{LogError, Offset};

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// Answered with a batch of frames.
    Fetch(Channel, Offset),
    /// The follower has installed the snapshot, unless its vote is higher than the leader's.
    Done(Vote),
}

/// The leader's side. Returns the follower's vote.
pub(super) async fn give(
    store: &Store,
    health: &Health,
    (incoming, outgoing): &mut Connection,
) -> Result<Vote, LogError> {
    loop {
        match within(TUNING.replica.catch_up_timeout, incoming.receive()).await? {
            Step::Done(vote) => return Ok(vote),
            Step::Fetch(channel, from) => {
                let read = store.read_checked(&channel, from, Form::Whole).await;
                let frames = read.map(|(frames, _)| frames).map_err(|error| health.absorb(error));
                within(TUNING.replica.catch_up_timeout, outgoing.answer(frames)).await?;
            }
        }
    }
}

/// The follower's side. Records that the leader has trimmed meanwhile are trimmed from `summary`.
pub(super) async fn fetch(
    store: &Store,
    summary: &mut Summary,
    (incoming, outgoing): &mut Connection,
) -> Result<(), LogError> {
    // A full disk takes nothing until it has been trimmed.
    for (channel, wanted) in &summary.channels {
        if let Some(stored) = store.bounds(channel).await?.filter(|it| it.start < wanted.start) {
            store.writer(channel).await?.trim(wanted.start.min(stored.end)).await?;
        }
    }
    for (channel, wanted) in &mut summary.channels {
        let mut next = wanted.start.max(store.bounds(channel).await?.unwrap_or_default().end);
        while next < wanted.end {
            outgoing.send(&Step::Fetch(channel.clone(), next)).await?;
            match within(TUNING.replica.catch_up_timeout, incoming.answer::<Bytes>()).await {
                Err(LogError::Trimmed { first, .. }) => {
                    wanted.start = first.min(wanted.end);
                    next = wanted.start;
                }
                frames => {
                    let frames = frames?;
                    Room::of(&store.folder).await.check_fetch(frames.len() as u64)?;
                    let records = frame::decode_all(frames, next);
                    let records = records.ok_or(LogError::unavailable("a batch was garbled"))?;
                    next = store.copy_in(channel, wanted.start, records).await?;
                }
            }
        }
    }
    Ok(())
}
