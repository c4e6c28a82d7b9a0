//! A partition's [timers](crate::model::timer) in order of time, with a queue for each function.
//!
//! It is derived from the entities and never stored. A queue is a sorted list of [`TimerRef`]s, packed
//! end to end in pages, so a timer costs about twenty bytes more than its name. Two of them are equal
//! only if two entities have the same hash.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use itertools::Itertools;

use crate::model::encoding::{append, read_all};
use crate::model::key::EntityKey;
use crate::model::map::Change;
use crate::model::timer::{QueueId, Timer, TimerRef};
use crate::tuning::TUNING;

const PAGE_BYTES: usize = TUNING.timers.page_bytes;

#[derive(Default)]
pub(crate) struct TimerIndex {
    /// None is empty.
    queues: BTreeMap<QueueId, Queue>,
    count: usize,
    bytes: usize,
}

impl TimerIndex {
    /// Takes a change to one of `entity`'s timers.
    pub(super) fn note(&mut self, entity: &EntityKey, Change { key: name, old, new }: Change) {
        if let Some(timer) = old.map(Timer::decode) {
            let id = TimerRef::encode(timer.due(name), entity.hash(), name);
            let queue = timer.queue(entity.bytes());
            let timers = self.queues.get_mut(&queue).expect("every timer is in the index");
            timers.remove(TimerRef(&id));
            if timers.pages.is_empty() {
                self.queues.remove(&queue);
            }
            (self.count, self.bytes) = (self.count - 1, self.bytes - id.len());
        }
        if let Some(timer) = new.map(Timer::decode) {
            let id = TimerRef::encode(timer.due(name), entity.hash(), name);
            self.queues.entry(timer.queue(entity.bytes())).or_default().insert(TimerRef(&id));
            (self.count, self.bytes) = (self.count + 1, self.bytes + id.len());
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.count
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        self.bytes * 5 / 4
    }

    /// Each queue, with the time of its first timer.
    pub(crate) fn queues(&self) -> impl Iterator<Item = (QueueId, u64)> {
        self.queues.iter().map(|(id, queue)| (*id, queue.first_due))
    }

    /// Those of one queue that come after `after` and are due at `time`, oldest first, without repeats.
    pub(crate) fn due<'a>(
        &'a self,
        queue: QueueId,
        after: TimerRef<'a>,
        time: u64,
    ) -> impl Iterator<Item = TimerRef<'a>> {
        let timers = self.queues.get(&queue).into_iter().flat_map(move |queue| queue.after(after));
        timers.take_while(move |id| id.due() <= time).dedup()
    }
}

#[derive(Default)]
struct Queue {
    /// Each by a bound that is above all earlier pages' timers, and above none of its own. None is empty.
    pages: BTreeMap<Box<[u8]>, Vec<u8>>,
    /// Every epoch asks for it, and the first page is seldom in the processor's cache.
    first_due: u64,
}

impl Queue {
    fn iter(&self) -> impl Iterator<Item = TimerRef<'_>> {
        self.pages.values().flat_map(|page| read_all(page))
    }

    fn after<'a>(&'a self, id: TimerRef<'a>) -> impl Iterator<Item = TimerRef<'a>> {
        let first = self.pages.range::<[u8], _>((Unbounded, Included(id.0))).next_back();
        let later = self.pages.range::<[u8], _>((Excluded(id.0), Unbounded));
        let timers = first.into_iter().chain(later).flat_map(|(_, page)| read_all(page));
        timers.skip_while(move |other| *other <= id)
    }

    fn page_of(&mut self, id: TimerRef) -> Option<&mut Vec<u8>> {
        let mut pages = self.pages.range_mut::<[u8], _>((Unbounded, Included(id.0)));
        pages.next_back().map(|(_, page)| page)
    }

    fn insert(&mut self, id: TimerRef) {
        if self.pages.is_empty() || id.due() < self.first_due {
            self.first_due = id.due();
        }
        let page = match self.page_of(id) {
            Some(page) => page,
            None => {
                let first = self.pages.pop_first().map(|(_, page)| page);
                self.pages.entry(Box::default()).or_insert(first.unwrap_or_default())
            }
        };
        let (end, at) = (page.len(), find(page, |other, _| other >= id).0);
        page.reserve_exact(id.0.len() + size_of::<u16>());
        append(page, &id);
        let length = page.len() - end;
        page[at..].rotate_right(length);
        if page.len() > PAGE_BYTES
            && let (_, Some((bound, _))) = find(page, |_, at| at >= page.len() / 2)
            && let (middle @ 1.., _) = find(page, |other, _| other == bound)
        {
            let (bound, upper) = (bound.0.into(), page.split_off(middle));
            page.shrink_to_fit();
            self.pages.insert(bound, upper);
        }
    }

    fn remove(&mut self, id: TimerRef) {
        let page = self.page_of(id).expect("every timer is in the index");
        let (at, Some((_, end))) = find(page, |other, _| other == id) else {
            unreachable!("every timer is in the index")
        };
        page.drain(at..end);
        if page.capacity() > page.len() * 5 / 4 {
            page.shrink_to_fit();
        }
        if page.len() < PAGE_BYTES / 4 {
            self.merge(id);
        }
        if id.due() == self.first_due {
            let first = self.iter().next().map_or(0, TimerRef::due);
            self.first_due = first;
        }
    }

    /// Removes the short page in which `id` was, if it is empty or the one before it has room.
    fn merge(&mut self, id: TimerRef) {
        let mut pages = self.pages.range::<[u8], _>((Unbounded, Included(id.0))).rev();
        let (bound, page) = pages.next().expect("it was in a page");
        if page.is_empty() || pages.next().is_some_and(|it| it.1.len() + page.len() < PAGE_BYTES) {
            let bound = bound.clone();
            let page = self.pages.remove(&bound).expect("it was just found");
            let mut earlier = self.pages.range_mut::<[u8], _>((Unbounded, Excluded(&*bound)));
            if let Some((_, before)) = earlier.next_back() {
                before.reserve_exact(page.len());
                before.extend_from_slice(&page);
            }
        }
    }
}

/// Where the first timer that `is_it` begins, with that timer and its end. Without one, the page's end.
fn find(
    page: &[u8],
    is_it: impl Fn(TimerRef, usize) -> bool,
) -> (usize, Option<(TimerRef<'_>, usize)>) {
    let mut at = 0;
    while let Ok((id, rest)) = postcard::take_from_bytes(&page[at..]) {
        let end = page.len() - rest.len();
        if is_it(id, at) {
            return (at, Some((id, end)));
        }
        at = end;
    }
    (at, None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::SeededRng;

    #[test]
    fn a_queue_holds_what_a_sorted_list_does_while_it_grows_and_shrinks() {
        let (mut queue, mut model, rng) = (Queue::default(), Vec::new(), &mut SeededRng(1));
        for step in 0..60_000 {
            let name = vec![7; if rng.below(50) == 0 { 128 } else { 1 + step % 4 }];
            let id = TimerRef::encode(rng.below(3000), rng.below(2), &name).to_vec();
            let at = model.partition_point(|other| *other < id);
            if rng.below(4) < if step < 30_000 { 3 } else { 1 } {
                queue.insert(TimerRef(&id));
                model.insert(at, id);
            } else if !model.is_empty() {
                queue.remove(TimerRef(&model.remove(at % model.len())));
            }
            assert!(model.first().is_none_or(|first| TimerRef(first).due() == queue.first_due));
            if step % 1000 == 0 {
                assert!(queue.iter().map(|id| id.0).eq(model.iter()));
                let after = model.get(at / 2).map_or(&[][..], |id| id);
                let later = model.iter().filter(|id| id[..] > *after);
                assert!(queue.after(TimerRef(after)).map(|id| id.0).eq(later));
                let bytes: usize = model.iter().map(Vec::len).sum();
                assert!(queue.pages.len() <= 2 + bytes / (PAGE_BYTES / 8));
            }
        }
    }
}
