//! Bugs in reads, in IDs that expire, and in the cluster's time.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "additions",
    finder: Finder::Seeds { flags: "--additions", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an epoch that has only reads does not wait for its cut, so an evicted worker answers",
        edits: &[(
            "cluster/src/worker/epoch/running/finish.rs",
            "let bytes = reply_bytes.max(",
            "if status.shards.is_empty() && report.finished == 0 && self.unconfirmed.is_empty() && cx.history.last_cut().is_some_and(|it| it.epoch + 1 == epoch) {
                 cx.effects.push_back(Effect::Confirm { attempt, gateways: Vec::new() });
             }
             let bytes = reply_bytes.max(",
        )],
    },
    Mutant {
        bug: "a read begins though the step that was sent before it arrived may be the last",
        edits: &[("cluster/src/worker/epoch/read_queue.rs", "self.eligible > 0 ||", "true ||")],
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
        edits: &[("cluster/src/time/mod.rs", "median(times.to_vec()).filter(is_agreed)", "median(times.to_vec()).filter(is_agreed).and(times.iter().max().copied())")],
    },
    Mutant {
        bug: "absent machines leave their votes on the time to the rest",
        edits: &[("cluster/src/time/mod.rs", "before.machines.max(present)", "present")],
    },
    Mutant {
        bug: "a worker that begins an epoch late accepts its old time",
        edits: &[("cluster/src/worker/epoch/running/start.rs", "is_late: self.membership.is_late(cx.now),", "is_late: self.membership.is_late(cx.now) && false,")],
    },
    Mutant {
        bug: "a deferred call outlives its ID",
        edits: &[("engine/src/epoch/dedup.rs", "| Disposition::Deferred(..)", "")],
    },
    Mutant {
        bug: "a reply is forgotten by the time of a checkpoint that may not be accepted",
        edits: &[("engine/src/state/partition/undo.rs", "self.changes.time = time;", "self.changes.time = time; self.expiring.expire(time); self.replies.expire(time, self.stored_replies());")],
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
    Mutant {
        bug: "an epoch's time follows a clock that jumps back",
        edits: &[("engine/src/step/mod.rs", "stamp.time.max(time)", "time")],
    },
];
