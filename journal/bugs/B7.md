# B7: one damaged large value made its neighbours unreadable

**How it showed.** With one bit flipped in one profile, calls that read any of the 59 profiles beside it got `retry` for good.

**Cause.** A short value is fetched together with its neighbours, and a bad checksum in any of them failed the whole read.

**Fix.** If that read finds damage, the wanted block is read alone.

**Test.** `a_damaged_value_does_not_harm_its_neighbours`, in `crates/snapshot/tests/snapshots/values.rs`.

**Cost.** One more request for each value beside a damaged one.

**Attacked.** An independent check tried the same mistake in old replies, where one damaged block failed a whole batch of lookups: see [U3](U3.md). It only read the fix for large values.
