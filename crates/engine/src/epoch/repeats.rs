//! Keeps repeats from running: the work of the worker that owns a call's root.
//!
//! On the state that its first attempt has left, a function might never end. So a repeat must not run, even in
//! vain. The [owner of its ID](super::dedup) knows that it is one, but would need a step to say so. Instead, the
//! root's partition keeps a [mark](crate::state::marks) of each call that has finished. A first attempt that has
//! not finished is in the same epoch as its repeat, and the root hears of it even if it runs in the serial lane.
//!
//! | the call | its root | the owner of its ID |
//! |---|---|---|
//! | is new | runs it, and marks it when it has finished | admits it |
//! | is a repeat, or has expired | holds it back | cancels it, and answers |
//! | has a mark by chance | holds it back | admits it, so it runs in the next epoch |
//! | uses the ID of another root's call | runs it, as it would with a new ID | cancels it, so all leave it out |
//!
//! So that an ID takes effect only once rests on its owner alone. Marks only spare runs.
//!
//! The calls of earlier releases have no marks. While any of their IDs lasts, an epoch with new calls takes a
//! step for the cancellations before it runs anything.

use hashbrown::hash_table::{Entry, HashTable};

use crate::RequestHash;
use crate::model::expiry;
use crate::model::transaction::{Lane, PackedTransaction};
use crate::state::{Mark, State};
use crate::tuning::TUNING;

/// Holds back the new calls that may be repeats. The calls are in order, `in_serial_lane` are the other
/// unfinished ones with roots here, and `time` is the epoch's.
pub(crate) fn hold_back(
    calls: &mut [PackedTransaction],
    in_serial_lane: &[RequestHash],
    time: u64,
    state: &State,
) {
    let mut earlier = HashTable::with_capacity(in_serial_lane.len() + calls.len());
    let mut is_first = |request: RequestHash| {
        match earlier.entry(request.short(), |it| *it == request, |it: &RequestHash| it.short()) {
            Entry::Vacant(entry) => _ = entry.insert(request),
            Entry::Occupied(_) => return false,
        }
        true
    };
    let (deferred, new) =
        calls.split_at_mut(calls.partition_point(|it| it.order.lane() != Lane::New));
    let unfinished = deferred.iter().map(|it| &it.request).chain(in_serial_lane);
    unfinished.for_each(|request| _ = is_first(*request));
    let mark = |call: &PackedTransaction| Mark::of(call.request, call.expires);
    for some in new.chunks_mut(TUNING.state.prefetch_batch) {
        state.warm_marks(some.iter().map(|call| (call.root.hash(), mark(call))));
        for call in some {
            call.may_be_repeat = !is_first(call.request)
                || call.expires.is_some_and(|second| expiry::has_passed(second, time))
                || state.partition(call.root.hash()).has_mark(mark(call));
        }
    }
}

/// Takes the marks of the calls that the closing epoch has finished, each with the hash of its root.
pub(crate) fn keep_marks(marks: &[(u64, Mark)], state: &mut State) {
    for some in marks.chunks(TUNING.state.prefetch_batch) {
        state.warm_marks(some.iter().copied());
        some.iter().for_each(|&(root, mark)| _ = state.partition_mut(root).add_mark(mark));
    }
}
