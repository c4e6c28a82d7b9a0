//! Tests the simulator: plants protocol bugs in a copy of the sources, and expects it to find each.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

const SEEDS: &str = "2000";

struct Mutant {
    bug: &'static str,
    /// A file in `crates`, some text that occurs in it once, and what to put in its place.
    edits: &'static [(&'static str, &'static str, &'static str)],
}

const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "replies leave before their cut is accepted",
        edits: &[
            ("cluster/src/worker/epoch/confirm.rs", "struct Replies(", "struct Replies(pub(super) "),
            ("cluster/src/worker/epoch/confirm.rs", ", Epoch);", ", pub(super) Epoch);"),
            (
                "cluster/src/worker/epoch/running.rs",
                "let outcome = Unconfirmed::new(",
                "cx.effects.push_back(Effect::Reply(super::Replies(report.replies.clone(), epoch)));
                 let outcome = Unconfirmed::new(",
            ),
        ],
    },
    Mutant {
        bug: "an evicted worker deletes the snapshots of newer views",
        edits: &[("snapshot/src/clean.rs", "name.view < oldest.view.number", "true")],
    },
    Mutant {
        bug: "an evicted worker's cut is accepted",
        edits: &[("cluster/src/control/mod.rs", "cut.view == self.view_number() && ", "")],
    },
    Mutant {
        bug: "a cut is accepted without naming the one before",
        edits: &[("cluster/src/control/mod.rs", " && cut.previous == self.last_hash()", "")],
    },
    Mutant {
        bug: "a reader believes the first announcement that it finds",
        edits: &[("cluster/src/control/mod.rs", ".into_iter().skip(place)", ".into_iter()")],
    },
    Mutant {
        bug: "a record from a hub is taken though the one before it is missing",
        edits: &[(
            "cluster/src/worker/checkpoint/history.rs",
            "if offset != self.next_offset {",
            "self.next_offset = self.next_offset.max(offset); if offset != self.next_offset {",
        )],
    },
    Mutant {
        bug: "a worker that hears from its hub stops reading the control log",
        edits: &[(
            "cluster/src/worker/control_relay.rs",
            "from: cx.history.next_offset()",
            "from: cx.history.next_offset() + (u64::from(slowly) << 40)",
        )],
    },
    Mutant {
        bug: "a cut does not wait for its input to be in the log",
        edits: &[("cluster/src/worker/epoch/cut_writer.rs", ".all(|shard| self.reports", ".take(1).all(|shard| self.reports")],
    },
    Mutant {
        bug: "any record from the log is taken for the one that was previewed",
        edits: &[("cluster/src/worker/epoch/shard.rs", "it.bytes == bytes", "!it.bytes.is_empty()")],
    },
    Mutant {
        bug: "a cut's end passes a record that a later epoch took",
        edits: &[("cluster/src/worker/epoch/shard.rs", "later.chain(first_waiting)", "later.take(0).chain(first_waiting)")],
    },
    Mutant {
        bug: "a previewed record that is late never goes into its cut",
        edits: &[("cluster/src/worker/epoch/shard.rs", "it.late_at <= now", "it.late_at <= now && false")],
    },
    Mutant {
        bug: "a replay leaves out the records that a cut holds",
        edits: &[("cluster/src/worker/epoch/shard.rs", "records.iter().map(|record| match", "records.iter().filter(|it| it.offset().is_some()).map(|record| match")],
    },
    Mutant {
        bug: "a replay takes all of a record of which its epoch took a part",
        edits: &[("cluster/src/worker/epoch/shard.rs", "part.clone().map(", "part.clone().filter(|_| false).map(")],
    },
    Mutant {
        bug: "a reader's lost report is never sent again",
        edits: &[("cluster/src/worker/epoch/input_reader.rs", "now + cx.settings.retry_pause", "now + cx.settings.retry_pause * 100_000")],
    },
    Mutant {
        bug: "a call is set aside without an isolated retry",
        edits: &[("cluster/src/health/quarantine.rs", "if *is_isolated_retry && earlier.is_some() && ", "if ")],
    },
    Mutant {
        bug: "a preload that lags skips a checkpoint",
        edits: &[(
            "snapshot/src/delta.rs",
            "try_join_all(manifests).await?) {",
            "try_join_all(manifests).await?).rev().take(1) {",
        )],
    },
    Mutant {
        bug: "a late proposal is accepted as a view",
        edits: &[("cluster/src/control/mod.rs", "view.number == self.view_number() + 1 && view.has", "view.has")],
    },
    Mutant {
        bug: "a restarted worker carries on in its predecessor's view",
        edits: &[("cluster/src/control/view.rs", "m == member", "m.name == member.name")],
    },
    Mutant {
        bug: "a checkpoint is announced before every part is stored",
        edits: &[("cluster/src/worker/checkpoint/schedule.rs", "saved == workers", "saved > workers / 2")],
    },
    Mutant {
        bug: "a view quiesces before its last checkpoint is announced",
        edits: &[("cluster/src/worker/checkpoint/schedule.rs", " && self.flight.is_none()", "")],
    },
    Mutant {
        bug: "the input is trimmed past the checkpoint",
        edits: &[(
            "cluster/src/worker/checkpoint/history.rs",
            "self.accepted(checkpoint.epoch)?",
            "self.cuts.back()?",
        )],
    },
    Mutant {
        bug: "survivors do not roll back",
        edits: &[("cluster/src/worker/checkpoint/owned_partitions.rs", "cx.engine.roll_back(base);", "")],
    },
    Mutant {
        bug: "a redo entry is used though another view's attempt at its epoch was accepted",
        edits: &[("cluster/src/worker/checkpoint/redo_log.rs", "it.cut().view == author.0", "true")],
    },
    Mutant {
        bug: "a redo forgets the deferred calls",
        edits: &[("engine/src/state/partition/redo.rs", "deferred = calls", "deferred = calls.and(None)")],
    },
    Mutant {
        bug: "a redo goes past the shortest redo log",
        edits: &[("cluster/src/worker/recovery/redo.rs", "digests.get(&epoch)", "digests.get(&epoch.min(reach))")],
    },
    Mutant {
        bug: "a spilled redo log is taken for input",
        edits: &[("cluster/src/worker/epoch/shard.rs", "spill::body(&bytes).is_some()", "false")],
    },
    Mutant {
        bug: "spilled writes are redone as another worker's",
        edits: &[("cluster/src/worker/recovery/redo.rs", "cx.redo_logs.extend(author, entry)", "cx.redo_logs.extend((author.0, authors[0].1), entry)")],
    },
    Mutant {
        bug: "damaged writes are redone",
        edits: &[("cluster/src/worker/recovery/redo.rs", "if difference != 0", "if false")],
    },
    Mutant {
        bug: "clean-up deletes the output of a running compaction",
        edits: &[("snapshot/src/clean.rs", " && !manifest.jobs_open.contains(&job)", "")],
    },
    Mutant {
        bug: "a partial merge forgets deletions",
        edits: &[("snapshot/src/compaction.rs", " || !bottom[slice.stack]", "")],
    },
    Mutant {
        bug: "a reply is evicted before its checkpoint is announced",
        edits: &[("engine/src/state/partition/mod.rs", "front().expect(\"an installed partition\").replies", "back().unwrap().replies")],
    },
    Mutant {
        bug: "the plan does not say which calls were dropped",
        edits: &[("engine/src/epoch/dedup.rs", "{ directives.drops(order) }", "{ maybe_old }")],
    },
    Mutant {
        bug: "an ID stays cleared after its call has run",
        edits: &[("engine/src/epoch/dedup.rs", "options.lookups.end_clearance(id);", "")],
    },
    Mutant {
        bug: "a write that repeats a value still in the store counts in the digest",
        edits: &[("engine/src/model/large/mod.rs", "self.value_id() == other.value_id()", "false")],
    },
    Mutant {
        bug: "a load that did not fit in memory is never tried again",
        edits: &[("cluster/src/worker/memory_guard.rs", "owned_partitions.ask_for_lacking(cx);", "")],
    },
    Mutant {
        bug: "a value is dropped before its checkpoint is announced",
        edits: &[(
            "engine/src/state/partition/mod.rs",
            "let stored = self.undo.pop_front()",
            "let newest = self.undo.back_mut().unwrap();
             newest.written.drain(..).for_each(|cell| cache.add(cell));
             let stored = self.undo.pop_front()",
        )],
    },
    Mutant {
        bug: "a value from the store fills a cell whatever its hash",
        edits: &[("engine/src/model/large/cache.rs", " && large.value_id() == found.value_id", "")],
    },
    Mutant {
        bug: "a value is sought in the oldest segment first",
        edits: &[("snapshot/src/values.rs", ".iter().rev()", ".iter()")],
    },
    Mutant {
        bug: "a fetch that a write overtook is taken for damage",
        edits: &[("cluster/src/worker/reactions.rs", "!cx.engine.still_lacks(&wanted)", "false")],
    },
    Mutant {
        bug: "a replay does not fetch the values that it lacks",
        edits: &[("cluster/src/worker/epoch/membership.rs", "self.fetches.want(lacking);", "")],
    },
    Mutant {
        bug: "a preload keeps a value that a later checkpoint has replaced",
        edits: &[(
            "engine/src/state/partition/entries.rs",
            "([FIELD, ..], _) => {}",
            "([FIELD, ..], _) | ([VALUE_ID, ..], Some(_)) => {}",
        )],
    },
    Mutant {
        bug: "a failed append is never repeated",
        edits: &[("cluster/src/worker/epoch/cut_writer.rs", "if attempt == self.attempt", "if false")],
    },
    Mutant {
        bug: "only the last step is sent again on a new link",
        edits: &[("cluster/src/exchange/mod.rs", "Some(frame.step) == previous", "false")],
    },
    Mutant {
        bug: "an epoch's time follows a clock that jumps back",
        edits: &[("engine/src/step/mod.rs", "stamp.time.max(time)", "time")],
    },
];

/// The simulator finds these in its runs with `--timers`.
#[rustfmt::skip]
const TIMER_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a timer is started a millisecond early",
        edits: &[("engine/src/epoch/timers.rs", "(&*cx.state, cx.runner.stamp.time);", "(&*cx.state, cx.runner.stamp.time + 1000);")],
    },
    Mutant {
        bug: "a timer that aborts is not removed",
        edits: &[("engine/src/epoch/timers.rs", "finished.push(timer);", "if matches!(postcard::from_bytes(answer), Ok(Answer::Committed { .. })) { finished.push(timer); }")],
    },
    Mutant {
        bug: "a timer that has run removes the one that replaced it",
        edits: &[("engine/src/epoch/timers.rs", "if old.timer(name) == Some(stored) {", "if !stored.is_empty() {")],
    },
    Mutant {
        bug: "a timer runs though an earlier call in its epoch has cancelled it",
        edits: &[("engine/src/run/execution/timer.rs", "Some(false) => return Ok(Json::from_slice(CANCELLED)),", "Some(false) => {}")],
    },
    Mutant {
        bug: "a timer runs though an earlier call in its epoch has replaced it",
        edits: &[("engine/src/run/execution/timer.rs", "any(|(_, value)| value == stored)", "any(|_| true)")],
    },
    Mutant {
        bug: "a deferred timer is started again",
        edits: &[("engine/src/epoch/timers.rs", "is_it && !self.deferred.contains(&id)", "is_it")],
    },
    Mutant {
        bug: "a replay starts every timer that is due",
        edits: &[("engine/src/epoch/timers.rs", ".take(count)", ".take(count.max(1000))")],
    },
    Mutant {
        bug: "a replay starts the oldest timers, though the first run passed over shed ones",
        edits: &[("engine/src/epoch/timers.rs", "self.of(queue, after, partition)", "self.of(queue, TimerRef(&[]), partition)")],
    },
    Mutant {
        bug: "a timer that is shed is removed",
        edits: &[("engine/src/epoch/timers.rs", "=> spent.shed += 1,", "=> finished.push(timer),")],
    },
    Mutant {
        bug: "a loaded timer is left out of the index",
        edits: &[("engine/src/state/partition/maps.rs", "self.note_entry(&entity, field, Change { key, old: None, new: Some(value) });", "self.map_entries += 1;")],
    },
    Mutant {
        bug: "a rollback leaves the index as it was",
        edits: &[("engine/src/state/partition/maps.rs", "partition.note_entry(entity, field, change);", "partition.map_entries += usize::from(change.new.is_some()); _ = field;")],
    },
    Mutant {
        bug: "a timer that aborts is not reported",
        edits: &[("engine/src/epoch/closing.rs", "if order.is_timer() {", "if false {")],
    },
];

/// The simulator finds these in its runs with `--events`.
#[rustfmt::skip]
const EVENT_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "events leave before their cut is accepted",
        edits: &[("cluster/src/worker/epoch/publisher.rs", " && chunk.epoch <= self.confirmed", "")],
    },
    Mutant {
        bug: "a new view does not publish what is left in the outboxes",
        edits: &[("cluster/src/worker/epoch/publisher.rs", "publisher.add(chunks, cx.now.elapsed);", "")],
    },
    Mutant {
        bug: "a cut reports the newest of the workers' oldest events",
        edits: &[("cluster/src/control/events.rs", "epoch.min(*oldest)", "epoch.max(*oldest)")],
    },
    Mutant {
        bug: "a checkpoint forgets the ends that unaccepted cuts have reported",
        edits: &[("cluster/src/worker/epoch/cut_writer.rs", "self.topic_ends.clone()", "cx.history.log().all_topic_ends().clone()")],
    },
    Mutant {
        bug: "a replay leaves published events in the outboxes",
        edits: &[("cluster/src/worker/recovery/mod.rs", "cx.engine.remove_published(epoch, &", "drop(&")],
    },
    Mutant {
        bug: "an aborted transaction's events are published",
        edits: &[("engine/src/epoch/closing.rs", "matches!(attempt.status, Status::Finished(Ok(_)))", "matches!(attempt.status, Status::Finished(_))")],
    },
    Mutant {
        bug: "an epoch's events are not put in order",
        edits: &[("engine/src/epoch/events.rs", "event.rank, event.index)", "event.index)")],
    },
    Mutant {
        bug: "a visit is valid whatever its entity emits",
        edits: &[
            ("engine/src/run/execution.rs", "self.record(self.current, &Event::Emit { topic, value });", ""),
            ("engine/src/run/check.rs", "self.expect(&Event::Emit { topic, value })", "{}"),
        ],
    },
    Mutant {
        bug: "a function that runs without its entity may emit",
        edits: &[("engine/src/run/access.rs", "fn emit(&mut self, _: &str, _: &[u8]) {", "fn emit(&mut self, _: &str, _: &[u8]) { return;")],
    },
    Mutant {
        bug: "a transaction that runs again keeps the events of its first run",
        edits: &[("engine/src/commit/pass.rs", "|| !local.attempt.take_events(&mut run, self.cx)", "")],
    },
    Mutant {
        bug: "a replay sheds the calls whose topic is blocked",
        edits: &[
            ("engine/src/commit/attempt.rs", "|| self.must_finish\n", "\n"),
            ("cluster/src/worker/epoch/membership.rs", "cx.engine.block_topics(status.blocked_topics.clone());", "if !status.clocks.is_empty() { cx.engine.block_topics(status.blocked_topics.clone()); }"),
        ],
    },
    Mutant {
        bug: "events are removed although they are not published",
        edits: &[("engine/src/state/event_outbox.rs", "unpublished.get(&id.topic).copied().unwrap_or(epoch)", "epoch")],
    },
    Mutant {
        bug: "a checkpoint leaves out the outbox",
        edits: &[("engine/src/state/event_outbox.rs", "changes.put(&id.encode(), bytes);", "")],
    },
    Mutant {
        bug: "a checkpoint keeps events that were published",
        edits: &[("engine/src/state/event_outbox.rs", "changes.delete(&id.encode());", "")],
    },
    Mutant {
        bug: "the redo log leaves out the outbox",
        edits: &[("engine/src/state/partition/redo.rs", "self.event_outbox.copy_recent(out);", "")],
    },
    Mutant {
        bug: "a rollback leaves the outbox as it is",
        edits: &[("engine/src/state/partition/mod.rs", "self.event_outbox = undo.event_outbox;", "")],
    },
    Mutant {
        bug: "a preloaded partition misses later changes to its outbox",
        edits: &[("engine/src/state/partition/entries.rs", "self.event_outbox.restore(key, chunk)?", "{}")],
    },
];

/// The simulator finds these in its runs with `--additions`.
#[rustfmt::skip]
const ADDITION_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an epoch that has only reads does not wait for its cut, so an evicted worker answers",
        edits: &[
            ("cluster/src/worker/epoch/confirm.rs", "struct Replies(", "struct Replies(pub(super) "),
            ("cluster/src/worker/epoch/confirm.rs", ", Epoch);", ", pub(super) Epoch);"),
            (
                "cluster/src/worker/epoch/running.rs",
                "let outcome = Unconfirmed::new(",
                "let mut report = report;
                 if status.shards.is_empty() && report.finished == 0 && self.unconfirmed.is_empty() && cx.history.last_cut().is_some_and(|it| it.epoch + 1 == epoch) {
                     cx.effects.push_back(Effect::Reply(super::Replies(std::mem::take(&mut report.replies), epoch)));
                 }
                 let outcome = Unconfirmed::new(",
            ),
        ],
    },
    Mutant {
        bug: "a read begins though the step that was sent before it arrived may be the last",
        edits: &[("cluster/src/worker/epoch/read_queue.rs", "queue.sealed > 0 ||", "true ||")],
    },
    Mutant {
        bug: "a read gets copies of the present state, not of the one that it is pinned to",
        edits: &[("engine/src/reads/versions.rs", "if epoch == present {", "if true {")],
    },
    Mutant {
        bug: "a read misses what was overwritten after a later read was pinned",
        edits: &[("engine/src/reads/versions.rs", "range(first..)", "range(first..=first)")],
    },
    Mutant {
        bug: "a read that writes is answered as if it did not",
        edits: &[("engine/src/reads/mod.rs", "Some(Ok(_))) if writes", "Some(Ok(_))) if false")],
    },
    Mutant {
        bug: "the time follows the fastest machine's clock",
        edits: &[("cluster/src/worker/epoch/clock.rs", "median(machines.into_values().filter_map(median).collect())", "machines.into_values().filter_map(median).max()")],
    },
    Mutant {
        bug: "a deferred call outlives its ID",
        edits: &[("engine/src/epoch/dedup.rs", "Disposition::TopicBlocked | Disposition::Deferred(..)", "Disposition::TopicBlocked")],
    },
    Mutant {
        bug: "a reply is forgotten by the time of a checkpoint that may not be accepted",
        edits: &[("engine/src/state/partition/mod.rs", "self.changes.time = time;", "self.changes.time = time; self.expiring.expire(time); self.replies.expire(time, self.stored_replies());")],
    },
    Mutant {
        bug: "the store drops a segment when its first reply expires",
        edits: &[("snapshot/src/expiry.rs", "has_passed(expiry.last, time)", "has_passed(expiry.first, time)")],
    },
    Mutant {
        bug: "the store drops a segment that a merge is reading",
        edits: &[("snapshot/src/writer.rs", "policy.is_expiring_input(segment)", "false")],
    },
    Mutant {
        bug: "a load leaves out the IDs that expire",
        edits: &[("snapshot/src/load.rs", "restore_expiring_ids(&expiring);", "restore_expiring_ids(&expiring[..0]);")],
    },
];

/// The simulator finds these in its runs with `--deletions`.
#[rustfmt::skip]
const DELETION_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a visit that deletes its entity is taken for one that only reads and adds",
        edits: &[("engine/src/run/access.rs", "fn delete(&mut self) {", "fn delete(&mut self) { if true { return; }")],
    },
    Mutant {
        bug: "an entity's owner ignores a deletion when it checks a visit",
        edits: &[("engine/src/run/check.rs", "self.copy.delete();", "")],
    },
    Mutant {
        bug: "a checkpoint has no tombstone for a deleted entity",
        edits: &[("engine/src/state/partition/entries.rs", "self.changes.delete(&[&[ENTITY], key.bytes()].concat())", "{}")],
    },
    Mutant {
        bug: "a merge counts as clean though older segments lie below it",
        edits: &[("snapshot/src/policy.rs", "_ if !bottom => 0,", "")],
    },
    Mutant {
        bug: "a merge counts as clean though newer segments overwrite it",
        edits: &[("snapshot/src/policy.rs", "=> next.clean_through,", "=> self.epoch,")],
    },
    Mutant {
        bug: "an object counts as clean if any of its segments is",
        edits: &[("snapshot/src/compaction.rs", "task.clean_through).min()", "task.clean_through).max()")],
    },
    Mutant {
        bug: "a purge leaves the tombstones of its own checkpoint",
        edits: &[("snapshot/src/writer.rs", "self.state.lock().policy.epoch;", "epoch;")],
    },
    Mutant {
        bug: "a purge ends before the replaced objects are deleted",
        edits: &[("snapshot/src/purge.rs", "!used.contains(name)", "used.is_empty()")],
    },
    Mutant {
        bug: "clean-up ignores pins",
        edits: &[("snapshot/src/clean.rs", "named.extend(manifest.objects.into_keys());", "drop(manifest);")],
    },
    Mutant {
        bug: "a late lease replaces a command's newer one",
        edits: &[("cluster/src/control/lease.rs", "it.lease != lease }", "it.lease.id != lease.id }")],
    },
    Mutant {
        bug: "the control log is trimmed past a pin",
        edits: &[("cluster/src/control/lease.rs", ".then_some(offset);", ".then_some(u64::MAX);")],
    },
];

/// These are found by `run --restores`.
const RESTORE_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a restored cluster finishes the calls that were unfinished at the backup",
        edits: &[("snapshot/src/backup/take.rs", "remove(&kind::DEFERRED)", "remove(&0)")],
    },
    Mutant {
        bug: "a backup leaves out the events that were not yet published",
        edits: &[(
            "snapshot/src/backup/take.rs",
            "stacks.remove(&kind::DEFERRED)",
            "(stacks.remove(&kind::DEFERRED), stacks.remove(&kind::OUTBOX))",
        )],
    },
    Mutant {
        bug: "a restored cluster gives out positions that the original has used",
        edits: &[("cluster/src/control/restore.rs", "unix_millis.max(", "0.max(")],
    },
    Mutant {
        bug: "a restored cluster's time starts again from its clocks",
        edits: &[("cluster/src/control/restore.rs", "{ time: self.time,", "{ time: 0,")],
    },
    Mutant {
        bug: "a restored cluster counts its views from the start, and so reuses objects' names",
        edits: &[("cluster/src/control/restore.rs", "view: self.view + 1", "view: 1")],
    },
    Mutant {
        bug: "a prune keeps only the objects of the newest backup",
        edits: &[("snapshot/src/backup/prune.rs", "used.extend(", "used.clear(); used.extend(")],
    },
];

/// These are found by `run --handovers`.
#[rustfmt::skip]
const HANDOVER_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a new version does not check what changed after its preload began",
        edits: &[("cluster/src/worker/recovery/preload.rs", "let schema = self.schema.clone();", "let schema = None;")],
    },
    Mutant {
        bug: "a new version does not check large values",
        edits: &[("engine/src/run/schema_check.rs", "[ENTITY, FIELD, ENTRY];", "[ENTITY, ENTRY, ENTRY];")],
    },
    Mutant {
        bug: "a new version does not check the entries of sorted maps",
        edits: &[("engine/src/run/schema_check.rs", "[ENTITY, FIELD, ENTRY];", "[ENTITY, FIELD, FIELD];")],
    },
    Mutant {
        bug: "a new version does not check what it loads without a preload",
        edits: &[("cluster/src/worker/checkpoint/owned_partitions.rs", "cx.schema_to_check()", "None")],
    },
    Mutant {
        bug: "worker 0 hands over as soon as the drain begins",
        edits: &[("cluster/src/worker/recovery/planned_view.rs", "is_upgrade && quiesced", "is_upgrade && (quiesced || planned_view.is_draining)")],
    },
    Mutant {
        bug: "the members go on taking calls in a handover",
        edits: &[("cluster/src/worker/context.rs", "self.is_handing_over || ", "")],
    },
    Mutant {
        bug: "old workers go on draining after a failed handover",
        edits: &[
            ("cluster/src/worker/epoch/running.rs", "cx.is_handing_over = status.hands_over;", "cx.is_handing_over |= status.hands_over;"),
            ("cluster/src/worker/reactions.rs", "is_handing_over) = (None, false);", "is_handing_over) = (None, self.context.is_handing_over);"),
        ],
    },
    Mutant {
        bug: "a view may have workers of two versions",
        edits: &[("cluster/src/control/mod.rs", " && view.has_one_version()", "")],
    },
];

/// These need a store that gives a wrong answer with a right checksum, or that holds one read
/// through a whole compaction. The simulated one does neither. The snapshots' own tests must find them.
const STORE_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a large value is taken without a look at its hash",
        edits: &[("snapshot/src/values.rs", "wanted.matches(found)", "found.key == wanted.key")],
    },
    Mutant {
        bug: "a fetch gives up when its segment has been merged and deleted",
        edits: &[("snapshot/src/values.rs", "if !self.names(&object)", "if false")],
    },
];

/// No answer depends on failure detection, so these cost only time. The timed scenarios of the
/// simulator and of the coordinators must find them.
#[rustfmt::skip]
const DETECTION_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "waiting workers of any version restart a cluster that has lost its members",
        edits: &[("cluster/src/coordinator/versions.rs", "commonest.filter(|_| allows_any)", "commonest.filter(|_| allows_any || true)")],
    },
    Mutant {
        bug: "a coordinator forces the view of an upgrade whose preload is slow",
        edits: &[("cluster/src/coordinator/moves.rs", " && view.version() == health.version", "")],
    },
    Mutant {
        bug: "a stalled step does not hasten pings and heartbeats",
        edits: &[("cluster/src/health/liveness.rs", "(condition.step > 0)", "false")],
    },
    Mutant {
        bug: "one prober is enough for a quick eviction",
        edits: &[("cluster/src/coordinator/checks.rs", "nth_back(1)", "nth_back(0)")],
    },
    Mutant {
        bug: "a prober that hears a worker does not clear it",
        edits: &[("cluster/src/coordinator/checks.rs", "lasted.min(report.silence + health.unheard_for(prober))", "lasted")],
    },
    Mutant {
        bug: "a coordinator that hears a minority evicts quickly",
        edits: &[("cluster/src/coordinator/checks.rs", "2 * audible.count()", "99 * audible.count()")],
    },
    Mutant {
        bug: "a recovering worker is evicted quickly",
        edits: &[("cluster/src/coordinator/heartbeats.rs", "(activity == Activity::Running)", "true")],
    },
    Mutant {
        bug: "stalls do not lengthen timeouts",
        edits: &[("cluster/src/coordinator/suspicion.rs", ".max(TUNING.detection.noise_factor * self.noise)", "")],
    },
    Mutant {
        bug: "false alarms do not lengthen timeouts",
        edits: &[("cluster/src/coordinator/suspicion.rs", ".after(alarms)", ".after(0)")],
    },
    Mutant {
        bug: "the workers of one machine are evicted one by one",
        edits: &[("cluster/src/coordinator/suspicion.rs", "at(0.5)", "at(1.0)")],
    },
    Mutant {
        bug: "the spokes of a silent hub go on reading the control log slowly",
        edits: &[("cluster/src/worker/control_relay.rs", "hub.incarnation == peer", "false")],
    },
    Mutant {
        bug: "an eviction that brought cuts back delays finding a worker without the log",
        edits: &[("cluster/src/coordinator/suspicion.rs", "!it.was_eviction ||", "true ||")],
    },
    Mutant {
        bug: "suspicions that overlap each raise an alarm",
        edits: &[("cluster/src/coordinator/suspicion.rs", "since < last.raised", "false")],
    },
    Mutant {
        bug: "a slow CPU probe is not compared with new probes of the others",
        edits: &[("cluster/src/health/liveness.rs", " || self.is_cpu_probe_wanted", "")],
    },
    Mutant {
        bug: "a starved engine does not start a CPU probe",
        edits: &[("cluster/src/health/liveness.rs", "self.starved > self.cpu_probe_began ||", "")],
    },
    Mutant {
        bug: "a worker that wakes from a pause waits for its next heartbeat",
        edits: &[("cluster/src/health/liveness.rs", " || has_woken", "")],
    },
    Mutant {
        bug: "a spare is let back on the strength of an old CPU probe",
        edits: &[("cluster/src/health/liveness.rs", "condition.activity == Activity::Spare", "false")],
    },
    Mutant {
        bug: "a spare waits for a recent checkpoint",
        edits: &[("cluster/src/worker/recovery/planned_view.rs", "is_growth && ", "false && ")],
    },
    Mutant {
        bug: "a spare waits for any checkpoint",
        edits: &[("cluster/src/coordinator/moves.rs", "is_overdue && ", "false && ")],
    },
];

/// These need large epochs at few entities, so the engine's own tests must find them.
const COMMIT_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an entity that one sublane may write is lent to another",
        edits: &[(
            "engine/src/commit/loans.rs",
            "writer != to => return None",
            "writer != to => Holder::Writer(to)",
        )],
    },
    Mutant {
        bug: "a sublane writes a copy that it may only read",
        edits: &[(
            "engine/src/commit/copies.rs",
            "self.table[at].right == Right::Write",
            "self.table[at].right >= Right::Read",
        )],
    },
    Mutant {
        bug: "the amounts of a failed transaction are added",
        edits: &[(
            "engine/src/commit/groups.rs",
            "failures.against(order, chain).is_none()",
            "true",
        )],
    },
    Mutant {
        bug: "the amounts of a transaction that aborted when it ran are added",
        edits: &[(
            "engine/src/commit/groups.rs",
            "filter(|group| !group.aborted)",
            "filter(|_| true)",
        )],
    },
    Mutant {
        bug: "only the net sum of a field's amounts must fit",
        edits: &[(
            "engine/src/commit/groups.rs",
            "range.contains(&(value + sum.up)) && range.contains(&(value + sum.down))",
            "range.contains(&(value + sum.up + sum.down))",
        )],
    },
    Mutant {
        bug: "an unpacked visit's amounts are added too",
        edits: &[("engine/src/commit/groups.rs", "order.min(group.end)", "order")],
    },
    Mutant {
        bug: "a group stays packed although a field that it read has changed",
        edits: &[("engine/src/commit/groups.rs", "row.has_same(*field, base) && ", "")],
    },
    Mutant {
        bug: "a group reads a field that another adds to",
        edits: &[(
            "engine/src/commit/groups.rs",
            " && self.sums.iter().all(|sum| sum.field.id() != *field)",
            "",
        )],
    },
    Mutant {
        bug: "a group reads a field that its sender's transactions have changed",
        edits: &[(
            "engine/src/commit/optimistic.rs",
            "copy.row.has_same(*field, copies.received(key))",
            "true",
        )],
    },
    Mutant {
        bug: "a write does not disturb the groups behind it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.guard(visit.entity, order, self.entities, unpack);",
            "",
        )],
    },
    Mutant {
        bug: "a visit finds none of the amounts before it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.catch_up(visit.entity, header.order, self.entities, self.failures);",
            "",
        )],
    },
    Mutant {
        bug: "a rerun finds none of the amounts before it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.catch_up(entity, order, self.entities, self.failures);",
            "",
        )],
    },
    Mutant {
        bug: "a blind run that aborts is taken for one that returns",
        edits: &[(
            "engine/src/run/access.rs",
            "&mut scope).is_err()",
            "&mut scope).is_err() && false",
        )],
    },
    Mutant {
        bug: "equal rows get new numbers in each pass",
        edits: &[("engine/src/commit/groups.rs", "self.found.insert(order, current);", "")],
    },
];

/// The simulator must find these with applications of sorted maps.
#[rustfmt::skip]
const MAP_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a range takes a gap in an excerpt for the end of the map",
        edits: &[("engine/src/model/map/mod.rs", "missing.filter(|_| limit > 0)", "missing.filter(|_| limit == span.limit)")],
    },
    Mutant {
        bug: "a descending range reads past the start of an excerpt",
        edits: &[("engine/src/model/map/excerpt.rs", "span.is_descending && **low > *span.low", "false")],
    },
    Mutant {
        bug: "the serial lane does not return the removal of an entry that it never had",
        edits: &[("engine/src/model/map/excerpt.rs", "append(&mut contents, &(Bytes::new(key), None::<&Bytes>));", "")],
    },
    Mutant {
        bug: "the serial lane clears only the entries that it has",
        edits: &[("engine/src/model/map/excerpt.rs", "old.is_some() && new.is_none()", "old.is_some() && false")],
    },
    Mutant {
        bug: "entries that arrive late overwrite the serial lane's writes",
        edits: &[("engine/src/model/map/excerpt.rs", "if excerpt.blind_writes.get(key).is_none() {", "if true {")],
    },
    Mutant {
        bug: "an excerpt counts a blind write as a new entry",
        edits: &[("engine/src/run/execution.rs", "self.guess_entries().map(|()| len)", "Ok(len)")],
    },
    Mutant {
        bug: "a run that guessed an entry finishes",
        edits: &[("engine/src/run/execution.rs", "self.guess_entries()?;", "")],
    },
    Mutant {
        bug: "a visit that reads a range goes in a group, and so misses phantoms",
        edits: &[("engine/src/run/execution.rs", "accesses.give_up();\n        let scan", "let scan")],
    },
    Mutant {
        bug: "rows are equal if their maps have the same size",
        edits: &[("engine/src/model/map/diff.rs", "&& changes(Some(self), Some(other)).next().is_none()", "")],
    },
    Mutant {
        bug: "a checkpoint and the redo log miss removed entries",
        edits: &[("engine/src/state/partition/maps.rs", "None => self.changes.delete(&stored),", "None => {}")],
    },
    Mutant {
        bug: "a rollback undoes the writes of entries oldest first",
        edits: &[("engine/src/state/partition/mod.rs", "Vec::from_iter(entries).into_iter().rev()", "Vec::from_iter(entries)")],
    },
    Mutant {
        bug: "a rollback of an entity's fields drops its maps",
        edits: &[("engine/src/state/partition/mod.rs", "&row.with_maps(now.maps())", "&row")],
    },
    Mutant {
        bug: "redone entries do not reach the next checkpoint",
        edits: &[("engine/src/state/partition/redo.rs", "self.redo_entries(entries);", "self.set_entries(entries);")],
    },
    Mutant {
        bug: "a preload misses the entries of later checkpoints",
        edits: &[("engine/src/state/partition/entries.rs", "self.set_entries([(EntryKey::check(rest, value)?, value)])", "_ = (rest, value)")],
    },
];

const LOG_LINE_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "lines after another worker's abort are reported",
        edits: &[("engine/src/epoch/reports.rs", "diagnostic.tick <= last_tick", "last_tick > 0")],
    },
    Mutant {
        bug: "the lines of a visit that was left out are reported",
        edits: &[(
            "engine/src/commit/diagnostics.rs",
            "is_left_out(*order, chain)",
            "is_left_out(*order, chain) && false",
        )],
    },
    Mutant {
        bug: "a visit that logs is accepted without a run",
        edits: &[(
            "engine/src/run/access.rs",
            "_: Level, _: &str) {\n        self.accesses.give_up();",
            "_: Level, _: &str) {",
        )],
    },
    Mutant {
        bug: "a replay reports its lines",
        edits: &[(
            "engine/src/epoch/closing.rs",
            "(cx.diagnostics).filter(|_| is_free)",
            "(cx.diagnostics)",
        )],
    },
];

/// Builds the sources in a folder, and says how they first fail, if they do.
type Finder = fn(&Path) -> anyhow::Result<Option<String>>;

pub(crate) fn run() -> anyhow::Result<()> {
    let copy = Path::new("target/mutants/sources");
    fs::remove_dir_all(copy).ok();
    for part in ["Cargo.toml", "Cargo.lock", "crates", "examples", "python", "testing", "xtask"] {
        copy_tree(Path::new(part), &copy.join(part))?;
    }
    let survivors = survivors(copy, STORE_MUTANTS, failed_test)?
        + survivors(copy, DETECTION_MUTANTS, failed_scenario)?
        + survivors(copy, COMMIT_MUTANTS, failed_oracle)?
        + survivors(copy, LOG_LINE_MUTANTS, failed_log_line)?
        + survivors(copy, TIMER_MUTANTS, failed_timer)?
        + survivors(copy, EVENT_MUTANTS, failed_event)?
        + survivors(copy, DELETION_MUTANTS, failed_deletion)?
        + survivors(copy, RESTORE_MUTANTS, failed_restore)?
        + survivors(copy, HANDOVER_MUTANTS, failed_handover)?
        + survivors(copy, MUTANTS, failed_seed)?
        + survivors(copy, MAP_MUTANTS, failed_map)?
        + survivors(copy, ADDITION_MUTANTS, failed_addition)?;
    ensure!(survivors == 0, "{survivors} planted bugs survived the tests and {SEEDS} seeds");
    let simulated = MUTANTS.len()
        + MAP_MUTANTS.len()
        + DELETION_MUTANTS.len()
        + TIMER_MUTANTS.len()
        + RESTORE_MUTANTS.len()
        + HANDOVER_MUTANTS.len()
        + EVENT_MUTANTS.len()
        + ADDITION_MUTANTS.len();
    let tested = STORE_MUTANTS.len() + COMMIT_MUTANTS.len() + DETECTION_MUTANTS.len();
    println!(
        "The simulator found all {simulated} of its planted bugs, and tests the other {tested}."
    );
    Ok(())
}

fn survivors(copy: &Path, mutants: &[Mutant], first_failure: Finder) -> anyhow::Result<usize> {
    if let Some(failure) = first_failure(copy)? {
        anyhow::bail!("there is a failure with no bug planted: {failure}");
    }
    let mut survivors = 0;
    for Mutant { bug, edits } in mutants {
        for (file, text, replacement) in *edits {
            let path = copy.join("crates").join(file);
            let source = fs::read_to_string(&path)?;
            let found = source.matches(text).count();
            ensure!(found == 1, "`{text}` is {found} times in {file}; update {}", file!());
            fs::write(path, source.replace(text, replacement))?;
        }
        let failure = first_failure(copy).with_context(|| format!("with the bug that {bug}"))?;
        println!("{bug}\n    {:.160}", failure.as_deref().unwrap_or("NOT FOUND"));
        survivors += usize::from(failure.is_none());
        for (file, ..) in *edits {
            copy_tree(&Path::new("crates").join(file), &copy.join("crates").join(file))?;
        }
    }
    Ok(survivors)
}

fn failed_seed(sources: &Path) -> anyhow::Result<Option<String>> {
    let run = format!("run --package epochwright-sim -- run --seeds {SEEDS} --max-failures 1");
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_addition(sources: &Path) -> anyhow::Result<Option<String>> {
    let run = format!(
        "run --package epochwright-sim -- run --additions --seeds {SEEDS} --max-failures 1"
    );
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_timer(sources: &Path) -> anyhow::Result<Option<String>> {
    let run =
        format!("run --package epochwright-sim -- run --timers --seeds {SEEDS} --max-failures 1");
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_event(sources: &Path) -> anyhow::Result<Option<String>> {
    let run =
        format!("run --package epochwright-sim -- run --events --seeds {SEEDS} --max-failures 1");
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_deletion(sources: &Path) -> anyhow::Result<Option<String>> {
    let run = format!(
        "run --package epochwright-sim -- run --deletions --seeds {SEEDS} --max-failures 1"
    );
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_handover(sources: &Path) -> anyhow::Result<Option<String>> {
    let run = format!(
        "run --package epochwright-sim -- run --handovers --seeds {SEEDS} --max-failures 1"
    );
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_map(sources: &Path) -> anyhow::Result<Option<String>> {
    // The simulator's `MAP_SEEDS`.
    let seeds = format!("--first {} --seeds {SEEDS}", 1u64 << 34);
    let run = format!("run --package epochwright-sim -- run --additions {seeds} --max-failures 1");
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_restore(sources: &Path) -> anyhow::Result<Option<String>> {
    let run =
        format!("run --package epochwright-sim -- run --restores --seeds {SEEDS} --max-failures 1");
    failure(sources, &run, |line| line.starts_with("seed "))
}

fn failed_test(sources: &Path) -> anyhow::Result<Option<String>> {
    let test = "test --package epochwright-snapshot --test snapshots values";
    failure(sources, test, |line| line.ends_with("... FAILED"))
}

fn failed_oracle(sources: &Path) -> anyhow::Result<Option<String>> {
    let test = "test --package epochwright-engine --lib --test serializable";
    failure(sources, test, |line| line.ends_with("... FAILED"))
}

fn failed_log_line(sources: &Path) -> anyhow::Result<Option<String>> {
    let test = "test --package epochwright-engine --test diagnostics";
    failure(sources, test, |line| line.ends_with("... FAILED"))
}

fn failed_scenario(sources: &Path) -> anyhow::Result<Option<String>> {
    let test =
        "test --package epochwright-cluster --package epochwright-sim --lib --test coordinator";
    failure(sources, test, |line| line.ends_with("... FAILED"))
}

fn failure(
    sources: &Path,
    cargo: &str,
    is_failure: fn(&&str) -> bool,
) -> anyhow::Result<Option<String>> {
    let output = Command::new("cargo")
        .args(cargo.split(' '))
        .env("CARGO_TARGET_DIR", "../target")
        .current_dir(sources)
        .output()
        .context("cannot run cargo")?;
    let printed = String::from_utf8_lossy(&output.stdout);
    let failure = printed.lines().find(is_failure);
    ensure!(
        output.status.success() || failure.is_some(),
        "`cargo {cargo}` did not run to its end:\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(failure.map(str::to_owned))
}

/// Each copy gets a new modification time, which is how cargo knows to build it again.
fn copy_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    if from.is_file() {
        fs::create_dir_all(to.parent().expect("it is inside the copy"))?;
        return fs::write(to, fs::read(from)?);
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))
    })
}
