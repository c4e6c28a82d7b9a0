//! The engine's tuning values, each with its reason.
//!
//! They affect speed, memory and which calls are deferred or shed, but never the result of a call.
//! [`TUNING`] is a constant, so reading a field costs nothing at run time.
//! [`Retention`] has the memory budgets that a worker sets at run time.
//!
//! Limits that applications can observe are in [`limits`](crate::limits). Constants of a stored
//! format, or of a data structure's layout, stay beside it.

use std::time::Duration;

use crate::Epoch;

/// All of the engine's tuning values.
pub(crate) struct Tuning {
    pub(crate) commit: Commit,
    pub(crate) forecasts: Forecasts,
    pub(crate) budget: Budget,
    pub(crate) run: Run,
    pub(crate) slow: Slow,
    pub(crate) reads: Reads,
    pub(crate) replies: Replies,
    pub(crate) state: State,
    pub(crate) timers: Timers,
    pub(crate) maps: Maps,
    pub(crate) events: Events,
    pub(crate) diagnostics: Diagnostics,
    /// A transaction is shed after it has waited this many epochs for the store or a topic, which
    /// is a second or more, since [early](crate::EpochInput::is_early) ones do not count. A read gets
    /// as many waits of any kind.
    pub(crate) max_store_waits: u16,
}

pub(crate) const TUNING: Tuning = Tuning {
    commit: Commit {
        max_passes: 4,
        calm_epochs: 64,
        max_strict_epochs: 512,
        hot_visits: 64,
        slow_run: Duration::from_micros(750),
        escrow_visits_per_worker: 4,
        epochs_before_escrow: 16,
        escrow_growth_bytes: 64,
        max_stalls: 2,
        large_removal_bytes: 256 << 10,
        large_output_bytes: 1 << 20,
        max_stalls_in_sublane: 4,
        max_stalls_on_store: 8,
        stalls_before_comparing_keys: 4,
        extra_round_epoch: 4,
        extra_rounds: 1,
        round_growth: 8,
        max_quick_hold: Duration::from_secs(1),
        dry_run_rounds: 4,
        dry_runs_per_finished: 8,
        min_following_epochs: 48,
        max_following_epochs: 3072,
        staying_epochs: 8,
        max_useless_peeks: 16,
        isolated_retry_rounds: 32,
        isolated_retry_time: Duration::from_millis(50),
        max_stalled_retry_time: Duration::from_secs(4),
        max_missed_turns: 16,
        max_budget_waits: 128,
        max_waiting_for_store: 1024,
        max_waiting_for_topics: 256,
        max_may_free: 4,
        max_deferred_bytes: 8 << 20,
        reach_for_hints: 16,
        max_hint_bytes: 1 << 20,
        max_lent_bytes: 128 << 20,
        max_replay_round_bytes: 32 << 20,
        max_copied_value_bytes: 64 << 20,
        lend_whole_bytes: 4 << 10,
        usual_visits: 5,
        usual_trace_bytes: 48,
        usual_step_bytes: 128 << 10,
        max_reused_bytes: 8 << 10,
    },
    forecasts: Forecasts {
        min_conflicts: 8,
        allocator_epochs: 4096,
        aborting_epochs: 64,
        max_intents: 8,
        max_bad_epochs: 6,
        rest_epochs: (48, 3072),
        budget_factor: 3,
    },
    budget: Budget {
        free_time: Duration::from_micros(30),
        free_bytes: 2 << 10,
        time_per_byte: Duration::from_nanos(1),
        per_entity: Duration::from_millis(6),
        passing: Duration::from_millis(1),
        per_function: Duration::from_millis(24),
        max_backlog: Duration::from_millis(250),
        max_burst: Duration::from_secs(4),
        burst_epochs: 4,
        max_bytes: crate::limits::TRANSACTION_BYTES,
        slow_time_used: 250,
        unmetered_tries: 8,
        rest_epochs: 6,
    },
    run: Run {
        max_accesses: 16,
        max_operation_bytes: 16 << 10,
        kept_bytes: 16 << 20,
        kept_epochs: 1 << 14,
        max_score: 32,
        miss_score: 3,
        long_reach: 256,
        max_interrupted: 1024,
        interruptions_with_guesses: 4,
        max_blind_backoff: 4096,
        guesses_per_call: 7,
        cheap_result_bytes: 1 << 10,
        max_result_bytes: 64 << 10,
        call_count_decay: 1.0 / 64.0,
        max_spare_bytes: 8 << 20,
    },
    slow: Slow {
        run: Duration::from_millis(10),
        patience: Duration::from_millis(1),
        trip: Duration::from_micros(8),
        trip_bytes: 8 << 10,
        first_trips: 128,
        max_trips: 1 << 17,
        max_request_trips: 1 << 12,
        max_lacked: 8,
        max_losses: 2,
        max_queued: 256,
    },
    reads: Reads {
        max_held_bytes: 2 * crate::limits::TRANSACTION_BYTES,
        fetches_before_comparing_keys: 32,
        max_sent_bytes: 16 << 20,
        max_unsent_replies: 1 << 20,
        identity_period_micros: 3_600_000_000,
        max_version_bytes: 64 << 20,
        max_hold: Duration::from_secs(1),
        rest_factor: 9,
        max_rest: Duration::from_secs(30),
        patience: Duration::from_secs(5),
    },
    replies: Replies {
        eviction_catch_up_bytes: 32 << 10,
        max_lookups: 1 << 16,
        max_waiters: 64,
        frame_bytes: 1 << 20,
        small_bytes: 256,
        chunk_bytes: 16 << 10,
        index_divisor: 8,
        min_indexed: 64,
    },
    timers: Timers {
        max_started: 1 << 14,
        max_started_late: 1 << 17,
        max_started_bytes: 8 << 20,
        first_cost: Duration::from_micros(100),
        overhead: Duration::from_micros(3),
        kept: 0.75,
        recent_micros: 2_000_000,
        rest_factor: 9,
        max_rest: Duration::from_secs(10),
        page_bytes: 2 << 10,
    },
    state: State {
        prefetch_batch: 64,
        erased_at_once: 2000,
        erasure_record_bytes: 128 << 10,
        bytes_per_value: 320,
        omitted_prefix_divisor: 32,
        page_bytes: 128 << 10,
        sparse_page_factor: 4,
        max_page_bytes: 4 << 20,
        dead_divisor: 8,
        min_slots: 16,
        min_cached_epochs: 4,
        max_examined_values: 512,
    },
    maps: Maps {
        leaf_bytes: 512,
        branch_children: 16,
        read_ahead_factor: 7,
        max_expected_spans: 32,
    },
    events: Events { chunk_bytes: 256 << 10, envelope_bytes: 96, idle_topic_micros: 3_600_000_000 },
    diagnostics: Diagnostics {
        epoch_bytes: 2 << 20,
        key_bytes: 128,
        abort_codes: 16,
        abort_code_bytes: 64,
    },
    max_store_waits: 512,
};

/// The memory budgets for replies, decoded values and events.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The budget for recent replies. Those that are in no announced checkpoint stay regardless.
    pub reply_bytes: usize,
    /// The limit for copies of large stored replies on their way to gateways, and again for those on
    /// their way from the store.
    pub repeat_bytes: usize,
    /// The budget for decoded large values, and for the values that they keep in memory.
    pub decoded_bytes: usize,
    /// The budget for events that timers emit to topics which the log does not take now.
    pub blocked_event_bytes: usize,
    /// One ID in this many is treated as possibly old without cause, so that a small simulation
    /// exercises what takes a real cluster millions of calls. Zero for none.
    pub mistake_one_in: u64,
    /// Any entity that an epoch has only added to goes in escrow, however few its visits and however
    /// little its room. That defers many calls, so it is only for small tests: see journal/escrow.md.
    pub is_eager_to_grant: bool,
    /// One conflict makes a function an allocator, where it usually takes many. That costs calls epochs, so it
    /// is only for small tests: see journal/forecasts.md.
    pub is_eager_to_forecast: bool,
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            reply_bytes: 128 << 20,
            repeat_bytes: 32 << 20,
            decoded_bytes: 128 << 20,
            blocked_event_bytes: 16 << 20,
            mistake_one_in: 0,
            is_eager_to_grant: false,
            is_eager_to_forecast: false,
        }
    }
}

/// The commit rule: passes, deferral and the serial lane.
pub(crate) struct Commit {
    /// The most passes that may announce failures. With one step to dispatch, one to run and one
    /// final pass, an epoch then has at most seven steps.
    pub(crate) max_passes: u32,
    /// A function that fails late again within this many epochs stays strict for twice as long as
    /// before. At most about one epoch in this many therefore pays an extra step for it.
    pub(crate) calm_epochs: Epoch,
    /// The limit of that backoff, so that a function becomes optimistic again after its workload
    /// changes.
    pub(crate) max_strict_epochs: Epoch,
    /// An entity with this many visits is hot. Every worker waits while it is checked, so it is
    /// checked only once if possible.
    pub(crate) hot_visits: u32,
    /// A run that takes longer sends no operations, so owners run its visits. Their budgets then bound the
    /// time that all workers together spend on a slow entity.
    pub(crate) slow_run: Duration,
    /// An entity goes in escrow only with this many visits for each worker, counting at least
    /// `hot_visits` workers. A worker so has fewer grants to read than calls to run.
    pub(crate) escrow_visits_per_worker: u64,
    /// It must only have been added to for this many epochs. Any other visit is deferred and ends the
    /// escrow, which so happens in at most one epoch of this many.
    pub(crate) epochs_before_escrow: u32,
    /// What the serial lane may add to the small fields of an entity in escrow, without breaking its grant.
    pub(crate) escrow_growth_bytes: usize,
    /// A transaction moves to the serial lane after this many epochs without progress. It gets one
    /// round there, and one more for each further stall. Otherwise a transaction whose keys change
    /// in every epoch would never have them all.
    pub(crate) max_stalls: u32,
    /// A transaction whose removed entries count for more waits while too much is unsaved. A small
    /// call can remove much, so pausing the input does not bound what the deferred ones add.
    pub(crate) large_removal_bytes: usize,
    /// The same for all that it produces.
    pub(crate) large_output_bytes: usize,
    /// After this many stalls the serial lane is not divided, because a round cannot fetch an
    /// entity that another sublane writes.
    pub(crate) max_stalls_in_sublane: u32,
    /// After this many stalls its rounds wait for large values from the store. Every other call
    /// then waits too, so it is the last resort.
    pub(crate) max_stalls_on_store: u32,
    /// After this many stalls it aborts if its keys differ between two runs. It has had 64 rounds in
    /// that epoch, so a random choice among a few hundred entities has nearly always finished.
    pub(crate) stalls_before_comparing_keys: u32,
    /// A transaction gets extra rounds in this epoch of its life even without stalls, so that few
    /// transactions need more epochs.
    pub(crate) extra_round_epoch: u32,
    /// How many rounds it gets then. Each adds two steps to the epoch.
    pub(crate) extra_rounds: u32,
    /// Each further stall multiplies a transaction's rounds by this, until the lane has held up the
    /// epoch for `max_quick_hold`. All other calls wait for those rounds.
    pub(crate) round_growth: u32,
    pub(crate) max_quick_hold: Duration,
    /// After this many rounds, the serial lane makes dry runs only when the head of its queue has
    /// changed. Behind one long transaction they would find nothing new.
    pub(crate) dry_run_rounds: u32,
    /// It then makes this many for each transaction that the round has finished. In a long queue whose
    /// keys depend on each other, the rest would be in vain.
    pub(crate) dry_runs_per_finished: usize,
    /// Calls follow their root to the serial lane, which keeps the root there. After this many
    /// epochs they stop following for a while, in case the conflicts are over.
    pub(crate) min_following_epochs: Epoch,
    /// If the conflicts are not over, calls follow for four times as long, up to this limit.
    pub(crate) max_following_epochs: Epoch,
    /// For how long calls stop following. The serial lane must have time to release the root.
    pub(crate) staying_epochs: Epoch,
    /// After this many second dry runs in a row have found nothing, only one in this many new calls
    /// of the function fetches copies for one.
    pub(crate) max_useless_peeks: u64,
    /// The rounds of an isolated retry. It may not guess results, so each round finds only one more
    /// entity.
    pub(crate) isolated_retry_rounds: u32,
    /// They end once an epoch has spent this long on isolated retries, so that other calls commit.
    pub(crate) isolated_retry_time: Duration,
    /// The same for the rounds that a suspect has earned by stalls, which only one epoch can give it.
    pub(crate) max_stalled_retry_time: Duration,
    /// A worker remembers what a suspect needs, and what a slow request has done, for this many epochs without
    /// a run. That outlasts the turns of other workers.
    pub(crate) max_missed_turns: Epoch,
    /// A transaction is shed after it has waited this many epochs for a time budget, so that a
    /// backlog ends.
    pub(crate) max_budget_waits: u16,
    /// A worker sheds the transactions beyond this number that wait for the store, youngest first.
    /// Each runs again in every epoch, which would delay other calls.
    pub(crate) max_waiting_for_store: u32,
    /// The same for blocked topics. These run again in every epoch, and a topic that stays blocked
    /// must not fill the epochs with them.
    pub(crate) max_waiting_for_topics: u32,
    /// While memory is short, a worker defers this many new calls of one function in an epoch to see
    /// what they do on other workers. It refuses the rest, since most calls free nothing.
    pub(crate) max_may_free: u32,
    /// A worker sheds what it would defer beyond this size, youngest first, since deferred calls
    /// are sent again in every epoch.
    pub(crate) max_deferred_bytes: usize,
    /// The plan lists the entities of a transaction that touches more than this many, since a
    /// replay would need many rounds to find them.
    pub(crate) reach_for_hints: u32,
    /// The size limit of a plan's hints. A cut is one record of the log, and every reply of its
    /// epoch waits for it.
    pub(crate) max_hint_bytes: usize,
    /// The bytes of large values that a worker lends in one step. Borrowers share it equally, so no
    /// worker receives more either. A transaction that gets no copy ends up in the serial lane's
    /// rounds, which are not limited. It lends as many bytes again of the entries of sorted maps.
    pub(crate) max_lent_bytes: usize,
    /// The bytes of large values that all owners send in one round of a replay, beyond those that the
    /// transaction at the head of the lane lacks.
    pub(crate) max_replay_round_bytes: usize,
    /// The serial lane drops the large values that it has only read whenever this many bytes of them
    /// have arrived. An owner keeps as many of those that it fetches for a replay. In a replay the lane
    /// also gives entities back after this many bytes of writes and of entries.
    pub(crate) max_copied_value_bytes: usize,
    /// An entity whose large values total no more than this is lent whole, which may save an epoch.
    pub(crate) lend_whole_bytes: usize,
    /// How many entities a typical transaction touches. It only sizes allocations.
    pub(crate) usual_visits: usize,
    /// The same for the trace of one visit.
    pub(crate) usual_trace_bytes: usize,
    /// What a worker typically sends in one step. Each message batch starts with its share as
    /// capacity, so that it is seldom reallocated.
    pub(crate) usual_step_bytes: usize,
    /// Buffers with up to this much are used again. A larger message batch takes its buffer with it,
    /// and larger buffers of runs are freed when the next epoch begins.
    pub(crate) max_reused_bytes: usize,
}

/// Forecasts for allocators. journal/forecasts.md has the measurements.
pub(crate) struct Forecasts {
    /// So many conflicts at one entity in one pass make a function an allocator. The serial lane finishes
    /// fewer sooner.
    pub(crate) min_conflicts: u32,
    /// It stays one for so many epochs after its answers last differed, which outlasts a lull and a rest.
    pub(crate) allocator_epochs: Epoch,
    /// For so many epochs after an abort, a function's transactions send probes.
    pub(crate) aborting_epochs: Epoch,
    /// A transaction waits for a forecast in at most so many epochs, so that it reaches the serial lane in the end.
    pub(crate) max_intents: u8,
    /// An allocator rests after so many epochs in which most forecasts failed. The serial lane needs about three
    /// to let go of an entity.
    pub(crate) max_bad_epochs: u32,
    /// Its first rest, and its longest. Each try in between costs its calls those epochs.
    pub(crate) rest_epochs: (Epoch, Epoch),
    /// A transaction with a forecast may overdraw a budget this many times, since leaving it out would fail all
    /// that follow. Two lanes' budgets have let it through already.
    pub(crate) budget_factor: u32,
}

/// The time budgets that bound one step on one worker.
pub(crate) struct Budget {
    /// This much time of each run or check is not charged, because the size of an epoch already
    /// bounds their number.
    pub(crate) free_time: Duration,
    /// This much output of each run or check is not charged, for the same reason.
    pub(crate) free_bytes: usize,
    /// Memory is charged as time, so that one budget bounds both.
    pub(crate) time_per_byte: Duration,
    /// The budget of one entity. It bounds how long a slow entity delays all other calls.
    pub(crate) per_entity: Duration,
    /// Each function may spend this much on an entity, whatever the others have spent there.
    pub(crate) passing: Duration,
    /// The budget of one function in one lane. It bounds a step however many keys are slow.
    pub(crate) per_function: Duration,
    /// Calls are shed once this much work waits for one account, which bounds their latency.
    pub(crate) max_backlog: Duration,
    /// The same for a burst.
    pub(crate) max_burst: Duration,
    /// A burst comes within this many epochs. An overloaded function keeps none for as long.
    pub(crate) burst_epochs: u32,
    /// Once a request has used this many thousandths of one run's limit, it is listed for operators, and
    /// the serial lane is not divided while it is there.
    pub(crate) slow_time_used: u16,
    /// After this many epochs of a call, or runs of a read, every run is [metered](crate::Monitor::meter).
    /// That takes two system calls, which nearly all requests are so spared.
    pub(crate) unmetered_tries: u32,
    /// The serial lane leaves a function out for this many epochs after each of its slow calls.
    pub(crate) rest_epochs: crate::Epoch,
    /// An account is exhausted after this much output, however few calls produced it.
    pub(crate) max_bytes: usize,
}

/// Running application code.
pub(crate) struct Run {
    /// An isolated retry finds fewer entities than this quickly enough with one run for each.
    pub(crate) long_reach: u32,
    /// A worker remembers at least this many interrupted requests.
    pub(crate) max_interrupted: usize,
    /// A request gets no more guesses once it has been interrupted this often.
    pub(crate) interruptions_with_guesses: u32,
    /// A visit with more field accesses goes in no group, so that comparing accesses stays cheap.
    pub(crate) max_accesses: usize,
    /// A visit whose operations take more is checked by running it.
    pub(crate) max_operation_bytes: usize,
    /// One of the two generations of kept copies ends at this size, or after this many epochs.
    pub(crate) kept_bytes: usize,
    pub(crate) kept_epochs: u32,
    /// A prediction gains a point when it is used, and loses this many when it is found wrong. The
    /// limit on its score decides how soon a change is noticed.
    pub(crate) miss_score: i32,
    pub(crate) max_score: i32,
    /// A function that cannot run blind is still tried once in this many calls. Stopping it is
    /// slow, so tries must be rare.
    pub(crate) max_blind_backoff: u32,
    /// How many results a function may guess for each real call, until it has been seen to finish.
    /// A loop over wrong guesses might never end.
    pub(crate) guesses_per_call: u32,
    /// A result of up to this length replaces the remembered one. Copying a longer one on every
    /// call would cost too much.
    pub(crate) cheap_result_bytes: usize,
    /// The longest result that is remembered at all. It bounds the memory for each function.
    pub(crate) max_result_bytes: usize,
    /// Each shorter run moves a function's remembered number of calls this fraction of the way to
    /// its own, so that one outlier is forgotten.
    pub(crate) call_count_decay: f32,
    /// The large values that a run asks for beside those that it has read. They may save it an epoch,
    /// but count towards no limit, so they must be few.
    pub(crate) max_spare_bytes: usize,
}

/// Slow functions, and their helpers. journal/slow-functions.md has the measurements.
pub(crate) struct Slow {
    /// A function that takes this long is slow. The time budgets deal better with quicker ones, of which an
    /// epoch can run several on one entity.
    pub(crate) run: Duration,
    /// For how long a step waits for a function that has been slow, since most of its calls may be quick.
    pub(crate) patience: Duration,
    /// About the least that a question from a helper costs the step, and how many bytes cost as much again.
    pub(crate) trip: Duration,
    pub(crate) trip_bytes: usize,
    /// The trips of a new function. They last for about twenty calls, and cost a few milliseconds in all.
    pub(crate) first_trips: u32,
    /// The most that a function can earn, which bounds what one slow call costs its function's quick ones.
    pub(crate) max_trips: u32,
    /// A request that needs more runs in the step, where its questions cost next to nothing.
    pub(crate) max_request_trips: u32,
    /// A slow function waits for copies for this many epochs in a row, and so finds as many entities. After that,
    /// guesses are quicker, although it then has to start again.
    pub(crate) max_lacked: u8,
    /// A call insists once it has lost its work more often. The first loss only gets it a turn.
    pub(crate) max_losses: u8,
    /// No more requests wait for a helper than this, since each is tried in every epoch.
    pub(crate) max_queued: usize,
}

/// Reads, which run beside the epochs.
pub(crate) struct Reads {
    /// The memory for one worker's unfinished reads: twice the largest possible read.
    pub(crate) max_held_bytes: usize,
    /// A read that has fetched copies this often is tested for keys that differ in each run. The test takes
    /// three runs, which is then a tenth of the read's work.
    pub(crate) fetches_before_comparing_keys: u32,
    /// The bytes of copies that a worker sends in one step. The rest wait, so that reads cannot
    /// make a step long.
    pub(crate) max_sent_bytes: usize,
    /// While no epoch finishes, at most this many reads are told that they were shed. It bounds the
    /// memory for those replies.
    pub(crate) max_unsent_replies: usize,
    /// A read's identity changes this often, so that a read that was set aside gets another chance.
    pub(crate) identity_period_micros: u64,
    /// The memory for overwritten entities. Beyond it the oldest generation is dropped, and its
    /// reads start again.
    pub(crate) max_version_bytes: usize,
    /// For how long an epoch waits for reads that have started again. Sent as calls, they could hold up
    /// the serial lane for as long.
    pub(crate) max_hold: Duration,
    /// No epoch then waits for this many times as long, so calls lose at most a tenth of their time.
    pub(crate) rest_factor: u32,
    /// The limit of that, since a worker may have been frozen during the hold.
    pub(crate) max_rest: Duration,
    /// An older read neither starts again nor holds an epoch, since its gateway has given it up.
    pub(crate) patience: Duration,
}

/// Replies, and the requests that wait for them.
pub(crate) struct Replies {
    /// While replies are over their budget, an epoch evicts this much more than it added. Evicting
    /// a whole backlog at once would cause a pause.
    pub(crate) eviction_catch_up_bytes: usize,
    /// How many requests may wait for the store on one worker, and how many cleared IDs it keeps.
    /// It bounds their memory while the store is down.
    pub(crate) max_lookups: usize,
    /// At most this many attempts with one ID wait beyond their epoch. The others' gateways ask
    /// again.
    pub(crate) max_waiters: usize,
    /// A frame to a gateway ends with the reply that takes it past this size, so that no buffer
    /// grows large.
    pub(crate) frame_bytes: usize,
    /// A reply of up to this size needs no reservation, since it takes little more memory than its
    /// request did.
    pub(crate) small_bytes: usize,
    /// Replies are allocated and evicted in chunks of this size, which avoids an allocation for
    /// each.
    pub(crate) chunk_bytes: usize,
    /// A new index is sized for this fraction of the replies, so that a search has few indexes to
    /// try.
    pub(crate) index_divisor: usize,
    /// The least capacity of an index, so that a small partition does not make many.
    pub(crate) min_indexed: usize,
}

/// The state in memory.
pub(crate) struct State {
    /// How many entities or IDs are prefetched before they are used. The CPU cache would hold far
    /// more, but each lies on its own memory pages, and the TLB has only one or two thousand
    /// entries.
    pub(crate) prefetch_batch: usize,
    /// About how many values and entries one record of a purge erases, which takes a few milliseconds.
    pub(crate) erased_at_once: usize,
    /// A record of erasures also ends at this length, since keys may be long.
    pub(crate) erasure_record_bytes: usize,
    /// The memory that a large value takes even while it is absent: its cell, its entity's slot and
    /// lists, and its entry in the snapshots' value index.
    pub(crate) bytes_per_value: usize,
    /// A prefix that removed keys share counts for this fraction of itself among the unsaved bytes of
    /// each. It takes no memory, but a checkpoint needs time to compress it.
    pub(crate) omitted_prefix_divisor: usize,
    /// The mean size of a packed page. It bounds the work of splitting or reindexing one, which a
    /// single write may cause.
    pub(crate) page_bytes: usize,
    /// Two pages are merged once the mean page would still be this many times below that size. The
    /// margin keeps a partition from splitting and merging the same page in turns.
    pub(crate) sparse_page_factor: usize,
    /// Entities overflow from a page of this size. Only keys that were chosen to collide can fill
    /// one so far.
    pub(crate) max_page_bytes: usize,
    /// A page is compacted once its removed records exceed this fraction of the live ones. It
    /// bounds wasted memory.
    pub(crate) dead_divisor: usize,
    /// The size of the smallest hash table, so that a small one is not resized often.
    pub(crate) min_slots: usize,
    /// A fetched large value stays for at least this many epochs, so that the call that asked for
    /// it finds it.
    pub(crate) min_cached_epochs: u64,
    /// How many cached values are examined at a time, so that eviction does not delay a step.
    pub(crate) max_examined_values: usize,
}

/// How many timers an epoch starts, and how they are indexed.
pub(crate) struct Timers {
    /// One worker starts no more in an epoch, however cheap they seem. That bounds the epoch's memory
    /// and its cut, and leaves a slot for each in a cluster of 65,536 partitions.
    pub(crate) max_started: usize,
    /// The same for the bytes of their arguments.
    pub(crate) max_started_bytes: usize,
    /// While timers are late, the workers together may start this many, if that is more.
    pub(crate) max_started_late: usize,
    /// The cost that is assumed of a function's first timers. It is high, so that a slow function's
    /// first epoch has few of them.
    pub(crate) first_cost: Duration,
    /// What a timer costs in each of its epochs beyond its run: finding it, checking it, removing it.
    pub(crate) overhead: Duration,
    /// How much of a function's past costs is left after one more epoch with its timers.
    pub(crate) kept: f64,
    /// For how long after its time a timer may go ahead of a sweep. If more fall due than can be tried in
    /// that time, the rest are left to the sweep, so that they do not hold up later ones.
    pub(crate) recent_micros: u64,
    /// A sweep rests for this many times as long as its shed timers have run.
    pub(crate) rest_factor: u32,
    /// A shed timer that could run now waits this much longer at most. It must run within 30 s.
    pub(crate) max_rest: Duration,
    /// A page of the index is searched from its start, so longer ones are slower. Each costs about
    /// 120 bytes, so shorter ones take more memory.
    pub(crate) page_bytes: usize,
}

/// Sorted maps.
pub(crate) struct Maps {
    /// The most that a leaf holds, unless it is one longer entry. A write copies a leaf and a lookup
    /// scans one, so longer leaves are slower. Each costs about 50 bytes, so shorter ones take more
    /// memory. A map of this size is always copied whole, which may save its transaction an epoch.
    pub(crate) leaf_bytes: usize,
    /// The most children of a branch. Copying a branch raises the reference count of each child, and
    /// each of those may be a cache miss.
    pub(crate) branch_children: usize,
    /// A run that lacks a range asks for this many more entries for each that its ranges have
    /// returned. The rounds of a loop that pops from another worker's map then grow only with the
    /// logarithm of its length.
    pub(crate) read_ahead_factor: u32,
    /// A function is expected to repeat at most this many of its reads at the ends of maps. Otherwise
    /// one long loop would make the next short one copy as many entries.
    pub(crate) max_expected_spans: usize,
}

/// Events and their topics.
pub(crate) struct Events {
    /// A chunk ends with the event that reaches this size, so that several chunks fit in one append
    /// to the log.
    pub(crate) chunk_bytes: usize,
    /// A topic that has had no event for this long no longer counts towards
    /// [`limits::TOPICS`](crate::limits::TOPICS), so topics that are named after a date do not add up.
    pub(crate) idle_topic_micros: u64,
    /// About what an event takes in an outbox, beside its value and two copies of its key.
    pub(crate) envelope_bytes: usize,
}

/// Log lines, spans and the counts for each function.
pub(crate) struct Diagnostics {
    /// The lines and spans that one worker keeps in one epoch. They travel in the epoch's last step,
    /// so more would delay every call.
    pub(crate) epoch_bytes: usize,
    /// Every line and span names its entity, and a key can be longer than a line.
    pub(crate) key_bytes: usize,
    /// The codes that are counted separately for one function. Each is a series in Prometheus.
    pub(crate) abort_codes: usize,
    /// A longer code is probably a message, or has a key in it.
    pub(crate) abort_code_bytes: usize,
}
