//! Drops a topic's events up to an operator's cursor, so that no copy of them is served again.
//!
//! An event may be in its topic more than once, but a log deletes only from the start. So a purge looks for
//! repeats of its events up to the topic's ends, and refuses the cursor if there are any. The change that
//! drops the events also puts a [fence](epochwright_cluster::TopicRecord::fence) at those ends, against
//! repeats that come later.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Instant;

use epochwright_cluster::{Cut, Loss};
use epochwright_engine::Epoch;
use epochwright_gateway::epoch_of;
use epochwright_log::{LogError, Offset, Record, Stream};
use futures::StreamExt;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use super::{Survey, Topic};
use crate::remote::through_outage;
use crate::tuning::TUNING;

/// The topic has every event from before this epoch within these ends.
struct Fence {
    epoch: Epoch,
    ends: Vec<Offset>,
}

impl Topic<'_> {
    /// Drops the events before these offsets, and has the log delete them. Returns how many there were.
    pub(crate) async fn purge_before(self, firsts: &[Offset]) -> Result<u64, LogError> {
        // A full log takes the events that are still waiting only once others are dropped.
        let published = self.await_publication().await.ok();
        let fence = through_outage(|| self.fence(published)).await?;
        let mut unfenced = HashSet::new();
        if published.is_none() || fence.ends != firsts {
            unfenced = through_outage(|| self.refuse_repeats(firsts, &fence)).await?;
        }
        let dropped = through_outage(|| self.drop_and_fence(firsts, &fence)).await?;
        if published.is_none() {
            let published = through_outage(|| self.await_publication()).await?;
            let fence = through_outage(|| self.fence(Some(published))).await?;
            through_outage(|| self.drop_and_fence(firsts, &fence)).await?;
            if through_outage(|| self.has_any(firsts..&fence.ends, &unfenced)).await? {
                return Err(LogError::Refused(
                    "some were published again while they were dropped, and those repeats are \
                     still served; run `purge` again with a later cursor"
                        .into(),
                ));
            }
        }
        Ok(dropped)
    }

    /// Without an `epoch`, it takes the latest that the last cut allows.
    async fn fence(self, epoch: Option<Epoch>) -> Result<Fence, LogError> {
        let published = |cut: &Cut| {
            cut.events.unpublished.get(self.name).map_or(cut.epoch, |it| cut.epoch.min(*it))
        };
        let epoch = epoch.or(self.control.borrow().last_cut().map(published)).unwrap_or(0);
        let bounds = self.log.topics().confirmed_bounds(self.name).await?;
        Ok(Fence { epoch, ends: bounds.iter().map(|kept| kept.end).collect() })
    }

    /// Fails if an event before `firsts` is repeated between there and the fence. Returns the hashes of
    /// those that are too new for the fence.
    async fn refuse_repeats(
        self,
        firsts: &[Offset],
        fence: &Fence,
    ) -> Result<HashSet<u128>, LogError> {
        let (mut newest, mut unfenced, mut suspects) = (None, HashSet::new(), HashSet::new());
        let note_dropped = |epoch, event: &[u8]| {
            newest = newest.max(Some(epoch));
            unfenced.extend((epoch >= fence.epoch).then(|| xxh3_128(event)));
        };
        self.scan(&[]..firsts, note_dropped).await?;
        let Some(newest) = newest else { return Ok(unfenced) };
        let note_kept =
            |epoch, event: &[u8]| suspects.extend((epoch <= newest).then(|| xxh3_128(event)));
        self.scan(firsts..&fence.ends, note_kept).await?;
        if self.has_any(&[]..firsts, &suspects).await? {
            return Err(LogError::Refused(
                "some of them are repeated after the cursor, so none was dropped; run `purge` \
                 again with a later cursor"
                    .into(),
            ));
        }
        Ok(unfenced)
    }

    async fn has_any(
        self,
        within: Range<&[Offset]>,
        hashes: &HashSet<u128>,
    ) -> Result<bool, LogError> {
        let mut is_found = false;
        if !hashes.is_empty() {
            self.scan(within, |_, event| is_found |= hashes.contains(&xxh3_128(event))).await?;
        }
        Ok(is_found)
    }

    /// Visits the events that a gateway would serve. Damage ends it early, as it ends a reader, since
    /// a purge must be able to drop damaged events.
    async fn scan(
        self,
        within: Range<&[Offset]>,
        mut visit: impl FnMut(Epoch, &[u8]),
    ) -> Result<(), LogError> {
        let Survey { bounds, record, .. } = self.survey().await?;
        let record = record.unwrap_or_default();
        let kept = |offsets: &[Offset]| {
            Vec::from_iter(bounds.iter().enumerate().map(|(at, kept)| {
                record.start(at).max(*offsets.get(at).unwrap_or(&0)).clamp(kept.start, kept.end)
            }))
        };
        let (mut next, ends) = (kept(within.start), kept(within.end));
        let (mut batches, mut advanced) = (None, Instant::now());
        while next.iter().zip(&ends).any(|(next, end)| next < end) {
            let batch = batches
                .get_or_insert_with(|| self.log.topics().read(self.name, &next))
                .next()
                .await;
            let batch = batch.filter(|_| advanced.elapsed() < TUNING.remote.outage_timeout);
            let records = match batch {
                None => {
                    return Err(LogError::Unavailable("the log does not give the events".into()));
                }
                Some(Err(LogError::Corrupt(_))) => break,
                Some(records) => {
                    records.map_err(|error| LogError::Unavailable(error.to_string()))?
                }
            };
            for (at, Record { offset, bytes }) in records {
                if next[at] < ends[at] {
                    (next[at], advanced) = (offset + 1, Instant::now());
                }
                if let Some(epoch) = epoch_of(&bytes)
                    && offset < ends[at]
                    && Some(epoch) >= record.fence_at(at, offset)
                {
                    visit(epoch, &bytes);
                }
            }
        }
        Ok(())
    }

    async fn drop_and_fence(self, firsts: &[Offset], fence: &Fence) -> Result<u64, LogError> {
        let mut dropped = 0;
        loop {
            let Survey { ledger, bounds, record, .. } = self.survey().await?;
            let Some(mut record) = record.filter(|it| it.loss != Some(Loss::Replaced)) else {
                return Err(LogError::Refused(Loss::advice(self.name)));
            };
            dropped = dropped.max(self.move_starts(&mut record, &bounds, firsts).await?);
            record.fence(fence.epoch, fence.ends.clone());
            if ledger.get(self.name) == Some(&record) {
                return self.trim(&record).await.map(|()| dropped);
            }
            self.propose(&ledger, ledger.change(self.name, Some(record))).await?;
        }
    }

    /// Returns an epoch after that of every event in the topic, once the topic has all events before it.
    async fn await_publication(self) -> Result<Epoch, LogError> {
        let (end, mut control) =
            (self.log.bounds(Stream::Control).await?.end, self.control.clone());
        let published = async {
            let next =
                control.wait_for(|it| it.next_offset() >= end).await.ok()?.last_cut()?.epoch + 1;
            let has_all =
                |cut: &Cut| cut.epoch >= next && cut.events.has_published(self.name, next);
            control.wait_for(|it| it.last_cut().is_some_and(has_all)).await.ok().map(|_| next)
        };
        let published = timeout(TUNING.topics.change_timeout, published).await.ok().flatten();
        published.ok_or_else(|| LogError::Unavailable("events are still being published".into()))
    }
}
