//! The events that have been read and not yet passed by the cursor, and which of them may be posted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use epochwright_client::Event;

use crate::tuning::TUNING;

type Entity = (String, String);

/// An event that may be posted now, with its number.
pub(super) type Ready = (u64, Event);

#[derive(Default)]
pub(super) struct Window {
    /// The number of the first slot.
    first: u64,
    slots: VecDeque<Slot>,
    bytes: usize,
    /// For each entity with an event being posted, those that wait behind it.
    queues: BTreeMap<Entity, VecDeque<Ready>>,
}

struct Slot {
    cursor: String,
    /// `None` once the event has been accepted.
    entity: Option<Entity>,
    bytes: usize,
    read_at: Instant,
}

impl Window {
    pub(super) fn has_room(&self) -> bool {
        self.slots.len() < TUNING.webhook.window_events && self.bytes < TUNING.webhook.window_bytes
    }

    pub(super) fn add(&mut self, event: Event) -> Option<Ready> {
        let (number, bytes) =
            (self.first + self.slots.len() as u64, event.value.get().len() + event.key.len());
        let (cursor, entity) = (event.cursor.clone(), (event.entity.clone(), event.key.clone()));
        self.slots.push_back(Slot {
            cursor,
            entity: Some(entity.clone()),
            bytes,
            read_at: Instant::now(),
        });
        self.bytes += bytes;
        let Some(queue) = self.queues.get_mut(&entity) else {
            self.queues.insert(entity, VecDeque::new());
            return Some((number, event));
        };
        queue.push_back((number, event));
        None
    }

    /// Notes that the receiver has accepted an event. Returns its entity's next one.
    pub(super) fn accept(&mut self, number: u64) -> Option<Ready> {
        let slot = &mut self.slots[(number - self.first) as usize];
        let entity = slot.entity.take().expect("an event is accepted once");
        let next = self.queues.get_mut(&entity).and_then(VecDeque::pop_front);
        if next.is_none() {
            self.queues.remove(&entity);
        }
        next
    }

    /// Passes the accepted events at the front. Returns the new cursor, if there were any.
    pub(super) fn advance(&mut self) -> Option<String> {
        let mut cursor = None;
        while let Some(slot) = self.slots.pop_front_if(|slot| slot.entity.is_none()) {
            (self.first, self.bytes) = (self.first + 1, self.bytes - slot.bytes);
            cursor = Some(slot.cursor);
        }
        cursor
    }

    /// When the event at the cursor was read.
    pub(super) fn oldest(&self) -> Option<Instant> {
        self.slots.front().map(|slot| slot.read_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entities_go_side_by_side_and_the_cursor_waits_for_the_slowest() {
        let mut window = Window::default();
        let mut add = |cursor: &str, key: &str| {
            let event = serde_json::json!({"cursor": cursor, "position": [], "index": 0, "entity": "e", "key": key, "value": 1});
            window.add(serde_json::from_str(&event.to_string()).unwrap()).map(|(number, _)| number)
        };
        assert_eq!([add("a1", "a"), add("b1", "b"), add("a2", "a")], [Some(0), Some(1), None]);
        assert!(window.accept(1).is_none());
        assert_eq!(window.advance(), None);
        assert_eq!(window.accept(0).unwrap().1.cursor, "a2");
        assert_eq!(window.advance().unwrap(), "b1");
        assert!(window.accept(2).is_none());
        assert_eq!(window.advance().unwrap(), "a2");
        assert!(window.queues.is_empty() && window.bytes == 0 && window.oldest().is_none());
    }
}
