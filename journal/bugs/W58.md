# W58: an index misses entities that have only dropped fields

**Found** by an independent check on real processes.

**Seen.** An export had 20 entities, and an index that was added after a field was dropped had 5.

**Cause.** For an export, an entity existed if it stored anything. An index looked only at the declared fields.

**Fix.** `Row::exists` is the one definition: the entity stores a field or an entry of the application's, dropped or not. An index asks it through `Scope::exists` when no declared field has data. An index's own note no longer counts.
Letting only declared fields count was the other option. Dropping a field would then have made every stored index of the type wrong.

**Test.** `an_entity_with_only_dropped_data_is_listed_until_its_deletion` in `crates/epochwright/tests/indexes.rs`.

**Cost.** A run that leaves an indexed entity without declared data depends on the whole entity. This was not measured. An index that already lacks entities needs `indexes rebuild`.
