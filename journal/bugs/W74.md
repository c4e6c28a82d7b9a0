# W74: the index of a type without functions is empty

**Found** by an independent check on real processes.

**Seen.** A retired type kept its fields, lost its last function and gained an index. That was `ready` with none of its five entities.

**Cause.** Indexes took their list of types from the functions, and a build skipped any other type as dropped.

**Fix.** The list has every type of the schema.

**Test.** `a_type_without_functions_is_indexed_too` in `crates/epochwright/tests/indexes.rs`.

**Cost.** None. An index that was built so needs `indexes rebuild`.
