//! Bugs in large values that are not in memory.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "large_values", finder: Finder::Seeds { flags: "", first: 0 }, mutants: MUTANTS };

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a write that repeats a value still in the store counts in the digest",
        edits: &[("engine/src/model/row.rs", "old.large(field).map(Large::value_id) == new.map(Large::value_id)", "false")],
    },
    Mutant {
        bug: "a load that did not fit in memory is never tried again",
        edits: &[("cluster/src/worker/recovery/mod.rs", "while.\n        replicas.load_owned(cx);", "while.")],
    },
    Mutant {
        bug: "a value is dropped before its checkpoint is announced",
        edits: &[(
            "engine/src/state/partition/undo.rs",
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
        edits: &[("cluster/src/worker/epoch/membership.rs", "steps.fetches.want(lacking);", "")],
    },
];
