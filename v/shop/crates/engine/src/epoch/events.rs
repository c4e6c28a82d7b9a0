//! Takes committed events to the outboxes of their entities, in the step that closes the epoch.

use std::io::Write;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::closing::Message;
use crate::commit::Context;
use crate::model::encoding::append;
use crate::model::event::Emission;
use crate::state::State;
use crate::step::outbox::OutboxBuilder;
use crate::tuning::TUNING;
use crate::{Epoch, EventChunk, EventRecord, Position, Topic};

/// An event on its way to the owner of its entity.
#[derive(Serialize, Deserialize)]
pub(crate) struct Committed<'a> {
    /// The hash of the entity's key.
    entity: u64,
    rank: i64,
    index: u32,
    topic: &'a str,
    record: EventRecord<'a>,
}

/// Sends the events of the transaction at `position`, and adds them to the digest.
pub(crate) fn send<'a>(
    position: Position,
    events: impl Iterator<Item = Emission<'a>>,
    outbox: &mut OutboxBuilder,
    cx: &Context,
) {
    for (index, Emission { entity, function, topic, value }) in (0..).zip(events) {
        let kind = cx.runner.catalog.get(function).map_or("", |function| &function.entity);
        let entity = entity.to_key();
        let key = [kind, "/", entity.name()].concat();
        let json = to_json(position, index, (kind, entity.name()), value);
        let hash = xxh3_64_with_seed(&json, xxh3_64(topic.as_bytes()));
        outbox.summary.digest = outbox.summary.digest.wrapping_add(hash);
        let record = EventRecord { key: key.as_bytes(), json: &json };
        let event = Committed { entity: entity.hash(), rank: position.rank, index, topic, record };
        outbox.send(cx.state.owner(entity.hash()), &Message::Event(event));
    }
}

fn to_json(position: Position, index: u32, (kind, key): (&str, &str), value: &[u8]) -> Vec<u8> {
    let mut json = Vec::with_capacity(96 + kind.len() + key.len() + value.len());
    let mut write_head = || {
        let Position { epoch, rank } = position;
        write!(json, r#"{{"position":[{epoch},{rank}],"index":{index},"entity":"#)?;
        serde_json::to_writer(&mut json, kind)?;
        json.write_all(br#","key":"#)?;
        serde_json::to_writer(&mut json, key)?;
        json.write_all(br#","value":"#)
    };
    write_head().expect("a vector takes any write");
    // A line break in JSON can only be whitespace.
    json.extend(value.iter().filter(|byte| !matches!(byte, b'\n' | b'\r')));
    json.push(b'}');
    json
}

/// Puts an epoch's events in their outboxes. Returns the chunks, each partition's in order.
pub(crate) fn keep(epoch: Epoch, mut events: Vec<Committed>, state: &mut State) -> Vec<EventChunk> {
    let place = |event: &Committed| state.placement.partition_of(event.entity);
    events.sort_unstable_by_key(|event| (event.topic, place(event), event.rank, event.index));
    let mut chunks = Vec::new();
    for events in events.chunk_by(|a, b| a.topic == b.topic) {
        let topic = Topic::from(events[0].topic);
        let mut bytes = Vec::new();
        for (at, event) in events.iter().enumerate() {
            append(&mut bytes, &event.record);
            let partition = place(event);
            if bytes.len() >= TUNING.events.chunk_bytes
                || events.get(at + 1).map(place) != Some(partition)
            {
                let (topic, whole) = (topic.clone(), bytes::Bytes::copy_from_slice(&bytes));
                chunks.push((event.entity, EventChunk { topic, epoch, partition, bytes: whole }));
                bytes.clear();
            }
        }
    }
    let keep = |(entity, chunk): (u64, EventChunk)| {
        state.partition_mut(entity).event_outbox.push(chunk.clone());
        chunk
    };
    chunks.into_iter().map(keep).collect()
}
