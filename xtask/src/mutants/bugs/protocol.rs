//! Bugs in views, cuts and the input.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "protocol", finder: Finder::Seeds { flags: "", first: 0 }, mutants: MUTANTS };

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "replies are confirmed before their cut is accepted",
        edits: &[(
            "cluster/src/worker/epoch/reply_route.rs",
            "cx.effects.push_back(Effect::Reply(replies));",
            "let attempt = replies.attempt; cx.effects.push_back(Effect::Reply(replies)); cx.effects.push_back(Effect::Confirm { attempt, gateways: Vec::new() });",
        )],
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
        bug: "a cut names input that is not in the log yet",
        edits: &[("cluster/src/worker/epoch/shard.rs", "Some(offset) => InputRecord::At(offset, batch.part()),", "Some(offset) => InputRecord::At(offset + 1, batch.part()),")],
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
        bug: "a late proposal is accepted as a view",
        edits: &[("cluster/src/control/mod.rs", "view.number == self.view_number() + 1 && view.has", "view.has")],
    },
    Mutant {
        bug: "a restarted worker carries on in its predecessor's view",
        edits: &[("cluster/src/control/view.rs", "m == member", "m.name == member.name")],
    },
    Mutant {
        bug: "a failed append is never repeated",
        edits: &[("cluster/src/worker/epoch/part_writer.rs", "*state = State::Unsent", "*state = State::Sent")],
    },
    Mutant {
        bug: "only the last step is sent again on a new link",
        edits: &[("cluster/src/exchange/mod.rs", "frame.step >= self.last_barrier", "false")],
    },
];
