//! Bugs in indexes.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "indexes",
    finder: Finder::Seeds { flags: "--indexes", first: 0 },
    mutants: MUTANTS,
};

const BUILD: &str = "engine/src/indexes/build.rs";
const DEFINITION: &str = "engine/src/indexes/definition.rs";
const FUNCTIONS: &str = "engine/src/indexes/functions.rs";
const QUERY: &str = "engine/src/indexes/query.rs";
const SHARD: &str = "engine/src/indexes/shard.rs";
const UPKEEP: &str = "engine/src/indexes/upkeep.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a changed value leaves its old entry behind",
        edits: &[(SHARD, "!matches!(edit, Edit::Remove | Edit::Release)", "!matches!(edit, Edit::Release)")],
    },
    Mutant {
        bug: "a unique index takes a second holder",
        edits: &[(SHARD, "Err(Stop::abort(\"duplicate\", message))", "Err::<(), _>(message).or(Ok(()))")],
    },
    Mutant {
        bug: "a deletion leaves the entity's entries",
        edits: &[(UPKEEP, "noted.ok()", "noted.ok().filter(|_| false)")],
    },
    Mutant {
        bug: "a callee does not see its caller's changes in an index",
        edits: &[(UPKEEP, "!self.indexes.may_query(invocation.function)", "self.indexes.queried_by(invocation.function).is_none() || !self.indexes.may_query(invocation.function)")],
    },
    Mutant {
        bug: "an entity that assigns no indexed field is in no index",
        edits: &[(UPKEEP, "!is_assigned && !may_be_new", "!is_assigned && (exists || !may_be_new)")],
    },
    Mutant {
        bug: "an incomplete index answers queries and grants unique values",
        edits: &[(FUNCTIONS, "scope.read(ready_field(unpack(arguments)?))?.is_some()", "scope.read(ready_field(unpack(arguments)?)).is_ok()")],
    },
    Mutant {
        bug: "a descending page repeats the last entry of the one before",
        edits: &[(QUERY, "high.min(last)", "high.min([&last[..], &[0]].concat())")],
    },
    Mutant {
        bug: "a prefix misses one of its shards",
        edits: &[(DEFINITION, "(0..SPREAD)", "(1..SPREAD)")],
    },
    Mutant {
        bug: "a walk leaves a partition after one page",
        edits: &[(BUILD, "self.keys.len() == self.limit as usize", "false")],
    },
    Mutant {
        bug: "a walk counts for a later build",
        edits: &[(BUILD, "it.build == self", "it.build.index == self.index")],
    },
];
