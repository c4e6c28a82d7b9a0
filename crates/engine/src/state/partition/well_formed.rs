//! Checks a snapshot's entry as it is loaded, since the rest of the engine trusts the state.

use serde::Deserialize;

use super::maps::EntryKey;
use crate::model::key::KeyHead;
use crate::model::kind::{DEFERRED, ENTITY, ENTRY, EXPIRING, FIELD, OUTBOX, REPLY, VALUE_ID};
use crate::model::row::are_small_fields;
use crate::model::timer::DueTimer;
use crate::model::waiter::is_reply;
use crate::state::admitted::Admitted;
use crate::{Call, EventRecord};

/// Whether an engine could have stored it.
#[inline]
pub(super) fn is_well_formed(key: &[u8], value: &[u8]) -> bool {
    match key {
        [ENTITY, entity @ ..] => is_entity(entity) && are_small_fields(value),
        [FIELD | VALUE_ID, entity @ .., _, _, _, _] => is_entity(entity),
        [ENTRY, rest @ ..] => EntryKey::parse(rest).is_ok_and(|it| is_entity(it.entity)),
        [DEFERRED] => postcard::from_bytes(value).is_ok_and(are_deferred),
        [OUTBOX, ..] => is_series_of::<EventRecord>(value),
        [REPLY | EXPIRING, ..] => is_reply(value),
        _ => true,
    }
}

fn is_entity(stored: &[u8]) -> bool {
    KeyHead::split(stored).is_some_and(|(_, key)| crate::text(key).is_ok())
}

fn are_deferred(mut all: Vec<Admitted>) -> bool {
    let is_whole = |Admitted { claim, bytes }: &Admitted| match claim.order.is_timer() {
        true => DueTimer::is_valid(bytes),
        false => (bytes.get(claim.id_length as usize..))
            .is_some_and(|call| postcard::from_bytes::<Call>(call).is_ok()),
    };
    all.sort_unstable_by_key(|it| it.claim.order.without_lane());
    all.iter().all(|it| it.claim.order.is_deferred() && is_whole(it))
        && all.is_sorted_by(|a, b| a.claim.order.without_lane() < b.claim.order.without_lane())
}

fn is_series_of<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> bool {
    while let Ok((_, rest)) = postcard::take_from_bytes::<T>(bytes) {
        bytes = rest;
    }
    bytes.is_empty()
}
