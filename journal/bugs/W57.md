# W57: a query missed the entity that its own function had just made

**Found** by an independent check on real processes.

**Seen.** A function appended to a list field of a new entity, and then counted entities through an index. A limit of three carts let a fourth commit.

**Cause.** A mutable field is saved only when its function ends, or when a call comes back to the entity. Until then the entity did not exist for the index.

**Fix.** Before any call out of a type that has an index, a changed field that was never stored is written with its default. No mutable field can be indexed, so existence is all that an index can show of it.
Saving the value itself would abort functions whose list is valid only once they have finished.

**Test.** `test_a_query_finds_an_entity_that_has_only_changed_a_list` in `python/tests/test_index_queries.py`.

**Cost.** One more write for such a field, in the call that first stores it.
