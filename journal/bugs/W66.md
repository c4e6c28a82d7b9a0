# W66: a unique index grants a duplicate to an entity that is made again

**Found** by an independent check on real processes.

**Seen.** An index was dropped and brought back. During its build an entity was deleted and made again, and so got a default that another had taken.

**Cause.** The entity's note still had that default from before the drop, so its entry did not seem to move, and it did not wait for the build.

**Fix.** An entity that may be new, and has only defaults in a unique index, waits for the build whatever its note says. That covers one that exists only through a map too.

**Test.** `an_entity_that_is_made_again_gets_no_unique_default_during_a_build` in `crates/epochwright/tests/indexes.rs`.

**Cost.** Such an entity gets `retry` for changes to its maps during the build.
