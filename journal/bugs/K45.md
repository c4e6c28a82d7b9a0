# K45: one endpoint's wrong denial is believed if no other answers (open)

**Found.** The journal admitted it, in [H26](H26.md) and [the entry on a busy store](../busy-store.md).

**Seen.** An endpoint that wrongly says `NoSuchKey` is believed if all others are down or late. One that answers pings and hangs on large requests holds a write for up to 74 s.

**Cause.** From outside, the first looks just like a store with one endpoint left, and the second like a busy store.

**Still open.** No fix was tried. Requiring a second denial would keep a store with one endpoint left from ever saying that an object is missing, so no cluster could start on it. Copying large requests sooner overloaded a busy store.

**Test.** `a_wrong_denial_is_doubted_while_the_other_gateways_are_frozen`, in `crates/snapshot/src/backend/failover.rs`, is expected to fail.
