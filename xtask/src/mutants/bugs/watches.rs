//! Bugs in the sharing of reads, and in what makes a watch run again.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "watches",
    finder: Finder::Seeds { flags: "--watches", first: 0 },
    mutants: MUTANTS,
};

/// The simulator's applications never look at their callers.
pub(super) const CALLERS: Area = Area {
    name: "callers of shared reads",
    finder: Finder::Tests("--package epochwright-cluster --lib shared_reads"),
    mutants: CALLER_MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a watcher gets the answer of a run that was sent before it came",
        edits: &[("cluster/src/shared_reads/mod.rs", "first_run: self.runs.next_number() }", "first_run: 0 }")],
    },
    Mutant {
        bug: "a reader gets the answer of a run that was sent before it came",
        edits: &[(
            "cluster/src/shared_reads/mod.rs",
            "        let is_private = ",
            "        if !self.ready.contains(&shared) { readers.append(&mut self.groups[shared].gathered); }\n        let is_private = ",
        )],
    },
    Mutant {
        bug: "a change is missed that came before the answer which named its entity",
        edits: &[("cluster/src/shared_reads/changes.rs", "Some(*epoch) > after", "Some(*epoch) < after")],
    },
    Mutant {
        bug: "a watch misses a change in the epoch just after its position",
        edits: &[("cluster/src/shared_reads/group.rs", "watch.changed > watch.epoch => watch.rests_until", "watch.changed > watch.epoch + 1 => watch.rests_until")],
    },
    Mutant {
        bug: "a watch depends only on its own entity",
        edits: &[("engine/src/reads/sources.rs", "take_while(|_| is_watched)", "take(1)")],
    },
    Mutant {
        bug: "a watch that read the time does not run again",
        edits: &[("engine/src/reads/sources.rs", "time: run.used_time", "time: false")],
    },
    Mutant {
        bug: "a write to a sorted map changes nothing for a watch",
        edits: &[("engine/src/state/stream.rs", "=> EntryKey::in_map(map, &[]).entity,", "=> map,")],
    },
    Mutant {
        bug: "a write to a large value changes nothing for a watch",
        edits: &[("engine/src/state/stream.rs", "&field[1..field.len() - size_of::<FieldId>()]", "field")],
    },
    Mutant {
        bug: "an output that is not attached to its cut changes nothing for a watch",
        edits: &[("cluster/src/shared_reads/changes.rs", "= location else { return None };", "= location else { continue };")],
    },
    Mutant {
        bug: "a gateway waits for ever for cuts that do not come",
        edits: &[("cluster/src/shared_reads/changes.rs", "*since + MAX_LAG <= now", "*since + MAX_LAG * 1000 <= now")],
    },
    Mutant {
        bug: "a gateway takes a silent log for an idle cluster",
        edits: &[("cluster/src/shared_reads/changes.rs", "self.heard + MAX_SILENCE <= now", "self.heard + MAX_SILENCE * 1000 <= now")],
    },
];

#[rustfmt::skip]
const CALLER_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a reader gets an answer that looked at another caller",
        edits: &[("cluster/src/shared_reads/mod.rs", "(!is_private || asker.caller == run.asker.caller)", "true")],
    },
    Mutant {
        bug: "watchers go on sharing a function that has begun to look at its caller",
        edits: &[("cluster/src/shared_reads/mod.rs", "        if is_private {\n            run.group", "        if false {\n            run.group")],
    },
    Mutant {
        bug: "a watcher that is moved to its caller's group may get an older value there",
        edits: &[("cluster/src/shared_reads/group.rs", "first_run: next_run }", "first_run: 0 }")],
    },
];
