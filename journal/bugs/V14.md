# V14: a token without functions could commit calls

**Found** by an independent check of the fix for [W55](W55.md), on real processes.

**Seen.** A token that may only read a topic wrote an import's notes under another token's prefix, and used up that token's request ID.

**Cause.** Calls of `$imports` were checked only against the token's ID prefix, and it had none.

**Fix.** They need a token that may call some function. Such a token could use those IDs anyway, unless it has a prefix ([K23](K23.md)).

**Test.** `named_tokens_are_limited_and_come_and_go_without_a_restart` in `examples/larkspur/tests/cluster/security.rs`.

**Cost.** None.
