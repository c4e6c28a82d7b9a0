//! Bugs in backups and restores.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "restores",
    finder: Finder::Seeds { flags: "--restores", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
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
