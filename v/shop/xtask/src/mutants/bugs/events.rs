//! Bugs in events.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "events",
    finder: Finder::Seeds { flags: "--events", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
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
        bug: "a checkpoint forgets the drops that unaccepted cuts have recorded",
        edits: &[("cluster/src/worker/epoch/cut_writer.rs", "self.topics.clone()", "cx.history.log().topics().clone()")],
    },
    Mutant {
        bug: "a late request replaces a topic's newer record",
        edits: &[("cluster/src/control/topics.rs", "change.replaces == self.number(&change.topic) && ", "")],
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
            ("engine/src/run/execution/scope.rs", "self.record(self.current, &TraceEntry::Emit { topic, value });", ""),
            ("engine/src/run/check.rs", "self.expect(&TraceEntry::Emit { topic, value })", "{}"),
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
        bug: "an output leaves out the outbox",
        edits: &[("engine/src/state/partition/redo.rs", "passing = self.event_outbox.take_recent();", "passing = Vec::new();")],
    },
    Mutant {
        bug: "a rollback leaves the outbox as it is",
        edits: &[("engine/src/state/partition/undo.rs", "(self.deferred, self.event_outbox) = ", "(self.deferred, _) = ")],
    },
];
