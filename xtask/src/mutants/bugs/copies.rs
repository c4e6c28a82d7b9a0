//! Bugs in the copies that workers get from their peers.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "copies",
    finder: Finder::Seeds { flags: "--copies", first: 0 },
    mutants: MUTANTS,
};

/// The simulator seldom promotes a copy before the checkpoint that follows it.
pub(super) const IMAGES: Area = Area {
    name: "images",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: &[Mutant {
        bug: "a copy does not know which large values the store lacks",
        edits: &[(IMAGE, "partition.list_changed_values();", "")],
    }],
};

const IMAGE: &str = "engine/src/state/partition/image.rs";
const COPIES: &str = "cluster/src/worker/replicas/copies.rs";
const LENDING: &str = "cluster/src/worker/replicas/lending.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an owner's copy keeps the epochs that are not accepted",
        edits: &[(IMAGE, "Self::from_owned(partition, epoch)", "Self::from_owned(partition, epoch.max(Epoch::MAX))")],
    },
    Mutant {
        bug: "a copy forgets the IDs whose replies are in the store",
        edits: &[(IMAGE, "&[ids.as_chunks().0]", "&[ids[..0].as_chunks().0]")],
    },
    Mutant {
        bug: "a copy does not know which rows the store lacks",
        edits: &[(IMAGE, "stretch: stretch.clone(),", "stretch: if savepoints.is_empty() { Stretch::default() } else { stretch.clone() },")],
    },
    Mutant {
        bug: "a copy takes its unsaved replies for stored",
        edits: &[(IMAGE, "self.replies.count_after(*replies),\n            deferred: deferred.clone(),", "if self.savepoints.is_empty() { 0 } else { self.replies.count_after(*replies) },\n            deferred: deferred.clone(),")],
    },
    Mutant {
        bug: "a copy lacks the marks of earlier calls",
        edits: &[(IMAGE, "for kind in [MARKS, EXPIRING_MARKS] {", "for kind in [MARKS, EXPIRING_MARKS].into_iter().skip(1) {")],
    },
    Mutant {
        bug: "a copy loses the events that are not published yet",
        edits: &[(IMAGE, "EventOutbox::decode(&events)", "EventOutbox::decode(&events[..0])")],
    },
    Mutant {
        bug: "a standby that is behind is lent as if it were not",
        edits: &[("cluster/src/worker/replicas/replica.rs", "Lent::Standby(lent, self.at)", "Lent::Standby(lent, self.reach)"), (LENDING, "replica.at >= least", "replica.reach >= least"), ("cluster/src/worker/replicas/sweep.rs", "let doubts_blank_cuts = cx.may_have_diverged();", "let doubts_blank_cuts = cx.may_have_diverged(); self.all.values_mut().for_each(|it| it.extend_reach(cx)); self.lend(cx);")],
    },
    Mutant {
        bug: "a copy is used before its cut has been read",
        edits: &[(COPIES, "copy.epoch <= last", "copy.epoch <= last + 9")],
    },
    Mutant {
        bug: "a recovery does not wait for a standby that is lent",
        edits: &[("cluster/src/worker/replicas/mod.rs", "self.lacking() == 0 && !self.owned().any(Replica::is_lent)", "self.lacking() == 0 || self.owned().any(Replica::is_lent)")],
    },
    Mutant {
        bug: "a damaged copy is taken",
        edits: &[("cluster/src/messages/copy.rs", "checked(message).and_then", "checked(message).or(Some(message)).and_then"), ("cluster/src/messages/copy.rs", "output::decompress(whole, seal).ok_or_else", "output::decompress(whole, seal).or_else(|| zstd::bulk::decompress(whole, seal.bytes).ok()).ok_or_else")],
    },
];
