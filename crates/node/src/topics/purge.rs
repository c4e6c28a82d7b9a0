//! Drops a topic's events up to an operator's cursor, so that no copy of them is served again.
//!
//! An event may be in its topic more than once, but a log deletes only from the start. So a purge looks for
//! repeats of its events up to the topic's ends, and refuses the cursor if there are any. The change that
//! drops the events also puts a [fence](epochwright_cluster::TopicRecord::fence) at those ends, against
//! repeats that come later. Those are only hidden, so a purge fails if it finds one in the end.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use epochwright_cluster::{Cut, Loss};
use epochwright_engine::Epoch;
use epochwright_log::{LogError, Offset, Stream};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use super::scan::{Stored, scan};
use super::{Survey, Topic};
use crate::remote::through_outage;
use crate::tuning::TUNING;

/// The topic has every event from before this epoch within these ends.
struct Fence {
    epoch: Epoch,
    ends: Vec<Offset>,
    /// No event that the topic had when the purge began is too new for it.
    covers_all: bool,
}

/// What a search for repeats allows.
struct Search {
    /// The events to drop, up to the first that is too new for the fence.
    fenced: Vec<Offset>,
    /// The epochs of the earlier fences that hide none of the kept events.
    idle_fences: BTreeSet<Epoch>,
}

impl Topic<'_> {
    /// Drops the events before these offsets, and has the log delete them. Returns how many there were.
    pub(crate) async fn purge_before(self, firsts: &[Offset]) -> Result<u64, LogError> {
        let (mut published, mut dropped) = (self.await_publication().await.ok(), 0);
        loop {
            let fence = through_outage(|| self.fence(published)).await?;
            let search = match published.is_some() && fence.ends == firsts {
                true => Search { fenced: firsts.to_vec(), idle_fences: self.fence_epochs() },
                false => through_outage(|| self.refuse_repeats(firsts, &fence)).await?,
            };
            dropped += through_outage(|| self.drop_and_fence(&search, &fence)).await?;
            if published.is_some() {
                return Ok(dropped);
            }
            // A full log takes the events that are still waiting only now that others are dropped.
            published = Some(through_outage(|| self.await_publication()).await?);
        }
    }

    /// Fails if the log has stored a repeat of a dropped event behind a fence.
    pub(crate) async fn refuse_late_repeats(self) -> Result<(), LogError> {
        let (ends, mut hidden) = (self.fence(None).await?.ends, HashSet::new());
        let note_hidden = |it: Stored| hidden.extend(it.hidden_by.map(|_| xxh3_128(it.bytes)));
        let record = self.control.borrow().topics().get(self.name).cloned().unwrap_or_default();
        self.scan_all(record.oldest_fence()..&ends, note_hidden).await?;
        if !hidden.is_empty() {
            self.scan(&[]..&ends, |_, kept| _ = hidden.remove(&xxh3_128(kept))).await?;
        }
        hidden.is_empty().then_some(()).ok_or_else(|| {
            LogError::Refused(
                "an evicted worker has published some again; no gateway serves those, but their \
                 bytes stay until `purge` gets a later cursor, such as the topic's `end`"
                    .into(),
            )
        })
    }

    fn fence_epochs(self) -> BTreeSet<Epoch> {
        let control = self.control.borrow();
        control.topics().get(self.name).iter().flat_map(|it| it.fence_epochs()).collect()
    }

    /// Without an `epoch`, it takes the latest that the last cut allows.
    async fn fence(self, epoch: Option<Epoch>) -> Result<Fence, LogError> {
        let published = |cut: &Cut| {
            cut.events.unpublished.get(self.name).map_or(cut.epoch, |it| cut.epoch.min(*it))
        };
        let covers_all = epoch.is_some();
        let epoch = epoch.or(self.control.borrow().last_cut().map(published)).unwrap_or(0);
        let bounds = self.log.topics().bounds(self.name).await?;
        Ok(Fence { epoch, ends: bounds.iter().map(|kept| kept.end).collect(), covers_all })
    }

    /// Fails if an event before `firsts` is repeated between there and the fence.
    async fn refuse_repeats(self, firsts: &[Offset], fence: &Fence) -> Result<Search, LogError> {
        let (mut newest, mut fenced, mut suspects) = (None, firsts.to_vec(), HashSet::new());
        let note_dropped = |it: Stored| {
            newest = newest.max(Some(it.epoch));
            if it.epoch >= fence.epoch && !fence.covers_all {
                fenced[it.partition] = it.offset.min(fenced[it.partition]);
            }
        };
        self.scan_all(&[]..firsts, note_dropped).await?;
        let mut idle_fences = self.fence_epochs();
        let note_kept = |it: Stored| match it.hidden_by {
            Some(fence) => _ = idle_fences.remove(&fence),
            None if Some(it.epoch) > newest || Some(&it.offset) < firsts.get(it.partition) => {}
            None => _ = suspects.insert(xxh3_128(it.bytes)),
        };
        if !self.scan_all(&fenced[..]..&fence.ends, note_kept).await? {
            idle_fences.clear();
        }
        if self.has_any(&[]..firsts, &suspects).await? {
            return Err(LogError::Refused(
                "some of them are repeated after the cursor; run `purge` again with a later cursor"
                    .into(),
            ));
        }
        Ok(Search { fenced, idle_fences })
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

    /// Visits the events that a gateway would serve.
    async fn scan(
        self,
        within: Range<&[Offset]>,
        mut visit: impl FnMut(Epoch, &[u8]),
    ) -> Result<(), LogError> {
        let visit_served = |it: Stored| {
            if it.hidden_by.is_none() {
                visit(it.epoch, it.bytes);
            }
        };
        self.scan_all(within, visit_served).await.map(drop)
    }

    /// Visits the hidden ones too, and returns whether it has seen all.
    async fn scan_all(
        self,
        within: Range<&[Offset]>,
        visit: impl FnMut(Stored),
    ) -> Result<bool, LogError> {
        let Survey { bounds, record, .. } = self.survey().await?;
        scan(&*self.log.topics(), self.name, &record.unwrap_or_default(), &bounds, within, visit)
            .await
    }

    async fn drop_and_fence(self, search: &Search, fence: &Fence) -> Result<u64, LogError> {
        let mut dropped = 0;
        loop {
            let Survey { ledger, bounds, record, .. } = self.survey().await?;
            let Some(mut record) = record.filter(|it| it.loss != Some(Loss::Replaced)) else {
                return Err(LogError::Refused(Loss::advice(self.name)));
            };
            dropped = dropped.max(self.move_starts(&mut record, &bounds, &search.fenced).await?);
            if !record.fence(fence.epoch, fence.ends.clone(), |it| search.idle_fences.contains(&it))
            {
                return Err(LogError::Refused(
                    "too many earlier purges may have left repeats after the cursor; run `purge` \
                     again with a later cursor"
                        .into(),
                ));
            }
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
