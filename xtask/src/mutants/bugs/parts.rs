//! Bugs in how machines send the parts of a cut, and in how the log's leader joins them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "parts", finder: Finder::Seeds { flags: "--parts", first: 0 }, mutants: MUTANTS };

const ASSEMBLY: &str = "assembly/src/lib.rs";
const WRITER: &str = "cluster/src/worker/epoch/part_writer.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "the leader does not wait for a late part",
        edits: &[(ASSEMBLY, "usize::from(part.count) == held", "usize::from(part.count) <= held.max(2)")],
    },
    Mutant {
        bug: "an evicted machine's part goes into the next view's cut",
        edits: &[(ASSEMBLY, "if view < self.view {", "if view + 1 < self.view {")],
    },
    Mutant {
        bug: "the leader keeps the parts of a view that has ended",
        edits: &[(ASSEMBLY, "*self = Self { view, ..Self::new(self.max_bytes) };", "self.view = view;")],
    },
    Mutant {
        bug: "the leader joins the attachments in another order than their labels",
        edits: &[(ASSEMBLY, "attachment.extend(part.attachment.iter().cloned());", "attachment = [part.attachment.clone(), attachment].concat();")],
    },
    Mutant {
        bug: "a part that is sent again lacks its outputs",
        edits: &[(WRITER, "behind: kept.behind.take(),", "behind: kept.behind.take(), attachment: std::mem::take(&mut kept.attachment),")],
    },
    Mutant {
        bug: "a machine's part leaves out the report of its last member",
        edits: &[(WRITER, "self.gathering.members.clone().find(", "self.gathering.members.clone().take(2).find(")],
    },
];
