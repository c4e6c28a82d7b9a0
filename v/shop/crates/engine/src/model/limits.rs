//! The limits on a transaction. Passing one is a final abort, with the code given here.

/// `bad_key`, which an empty key gets too. A client may use 1 KiB, and the rest is for keys
/// that functions derive from those.
pub const KEY_BYTES: usize = 8 << 10;
/// Calls within calls: `too_deep`.
pub const DEPTH: u32 = 256;
/// A replay gives a function this many times its usual stack. That covers the function itself,
/// and the filling of any cache that was already full in its first run.
pub const REPLAY_STACK_FACTOR: usize = 2;
/// Where that is too little, the replay fills the caches with this many times the usual stack. A
/// function that remembers its own results may have filled one over many calls.
pub const REPLAY_FILLING_STACK_FACTOR: usize = 16;
/// `too_many_calls`.
pub const CALLS: u32 = 1_000_000;
/// One encoded field: `state_too_large`.
pub const FIELD_BYTES: usize = 16 << 20;
/// The levels of a stored value, all of which an upgrade can compare: `bad_field`. Each language stops sooner.
pub const STORED_DEPTH: usize = 5000;
/// One encoded key of a sorted map, and one value: `entry_too_large`.
pub const ENTRY_KEY_BYTES: usize = 4 << 10;
pub const ENTRY_VALUE_BYTES: usize = 1 << 20;
/// The entries that one range may ask for, and the bytes that it may return: `range_too_large`.
pub const RANGE_ENTRIES: u32 = 10_000;
pub const RANGE_BYTES: usize = 16 << 20;
/// Arguments or a result, as encoded: `arguments_too_large`, `result_too_large`.
pub const VALUE_BYTES: usize = 4 << 20;
/// `transaction_too_large`: the keys, arguments and results of all its calls, the large fields
/// and the entries that it reads or writes, [`MAP_OPERATION_BYTES`] for each use of a sorted map,
/// and for each entity its small fields and [`ENTITY_BYTES`]. An entry that is written also counts
/// its entity's key. Each entry or timer that a clearing or a deletion removes counts
/// [`MAP_OPERATION_BYTES`], and more in a map whose entries exceed [`SHORT_ENTRY_BYTES`].
pub const TRANSACTION_BYTES: usize = 64 << 20;
pub const ENTITY_BYTES: usize = 128;
pub const MAP_OPERATION_BYTES: usize = 64;
/// A removed entry's size is its entity's key, its own key and the first 32 bytes of its value. Only
/// what a map's entries have beyond this average counts, so that a million timers can be deleted.
pub const SHORT_ENTRY_BYTES: usize = 128;
/// A removed timer counts only this fraction of its entity's key, which is about what it takes in a
/// snapshot. So one without a name is short even with the longest key.
pub const TIMER_KEY_DIVISOR: usize = 128;
const _: () = assert!(KEY_BYTES / TIMER_KEY_DIVISOR + 16 + 32 <= SHORT_ENTRY_BYTES);
/// One event's value, as JSON: `event_too_large`. A default Kafka consumer takes twice this.
/// Each event also counts towards [`TRANSACTION_BYTES`], with its entity's key and [`ENTITY_BYTES`].
pub const EVENT_BYTES: usize = 512 << 10;
/// The topics that one worker's calls emit to within an hour, and again the timers of each function.
/// This one is not an abort: a call that would pass it gets `retry`, and a timer waits.
pub const TOPICS: usize = 256;
/// How far ahead a timer may be: `bad_time`.
pub const TIMER_DELAY: std::time::Duration = std::time::Duration::from_secs(3660 * 86_400);
/// One entity's pending timers: `too_many_timers`. A timer without a name cannot be cancelled, so a
/// deletion must be able to remove all of them, within [`TRANSACTION_BYTES`].
pub const TIMERS: usize = 1_024_000;
/// `bad_timer_name`, which an empty name gets too.
pub const TIMER_NAME_BYTES: usize = u8::MAX as usize;
/// A timer's arguments, as JSON: `timer_too_large`.
pub const TIMER_BYTES: usize = 64 << 10;
/// An action's arguments as JSON, and its result: `action_too_large`.
pub const ACTION_BYTES: usize = 64 << 10;
/// The arguments of a job's call, as JSON: `job_too_large`. Each waiting call has a copy.
pub const JOB_BYTES: usize = 4 << 10;
/// The fields of one index, and the bytes of an indexed string: `bad_field`.
pub const INDEXED_FIELDS: usize = 4;
pub const INDEXED_BYTES: usize = 512;
/// One page of an index: `bad_query`.
pub const PAGE_ENTRIES: u32 = 1000;
/// An abort's code and its message are each cut to this length.
pub const MESSAGE_BYTES: usize = 4096;
/// A log line is cut to this length. Neither this limit nor the next causes an abort.
pub const LINE_BYTES: usize = 8 << 10;
/// The log lines and spans of one transaction. Later ones are dropped.
pub const DIAGNOSTIC_BYTES: usize = 64 << 10;

/// Ends the message of an abort that a job would avoid. Earlier releases gave the same messages without it.
pub(crate) const JOB_ADVICE: &str = ". To call many entities, start a job with `for_each`";
