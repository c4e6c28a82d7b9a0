# H65: a job never ends on a long key

**Found** by an independent check on real processes.

**Seen.** One key of 5,000 bytes kept a job running for ever, and 20 entities were not called.

**Cause.** A lane remembers keys in a map, whose keys may have 4 KiB. An entity's may have 8 KiB.

**Fix.** A lane remembers a longer key by its hash. Shorter ones are stored as before. Refusing the key would have broken programs that use the documented length.

**Test.** `a_job_calls_entities_with_long_keys` in `crates/epochwright/tests/indexes.rs`.

**Cost.** None.
