# W170: an upgrade missed edits of what a conversion uses

**Found** by [a check of the new rules](../rules-check.md).

**Seen.** The [hash of a conversion's code](../declared-changes.md#seeing-an-edit-of-code) stayed the same after each of these edits, so an upgrade would have read stored values differently without a declaration.

- In Python: a rate in a `MappingProxyType` or a dict's view; a result that a `functools.cache` got while loading, as from a file; an attribute of an enum's member; and the settings or the code of a decorator that is an object. The guide recommends the first two.
- In Rust: `use one::rates::*` or `use one::rates` changed to `two`, while both modules exist; and anything in a module under `#[cfg(not(test))]`.

**Cause.** An object that cannot be pickled was known only by its class, a wrapper only by what it wraps, and a member only by its name and value. Rust counted only the imports of single items.

**Fix.** Such an object is known by all that it holds. Any import counts if it may choose among items or modules of one name.

**Test.** `test_no_object_hides_what_it_holds` in `python/tests/test_outlines.py`, and `crates/macros/src/code_hash/tests.rs`.

**Cost.** Warming a conversion's cache with further arguments needs a declaration. So may a new glob import, if the conversion mentions a name that two items have.

**Limits.** After a declared edit is rolled back, its declaration also covers another edit of that code.

**Still open.** These come from reading the code, and were not run.
Rust reads only the folder that has the entity, such as `src`, so it misses a helper that `#[path]` or an `include!` of items brings from elsewhere.
Both languages miss it if two modules or classes exchange the values of constants that have one name. Python misses a setting that is held only in C, such as the format of a `struct.Struct`.
