# V15: a token cancelled request IDs outside its prefix

**Found** by an independent check of the operator's commands, on real processes. fb3f8a36 has it too.

**Seen.** An administrator's token with the prefix `ops-` cancelled `shop-1001`, so the shop's later call with that ID was set aside for good.
And cancelling a request whose own ID was `hash:` and 32 hex digits succeeded, but the call committed.

**Cause.** This was the only route that took an ID without checking the token's prefix. It also took every ID of that form for an entry of the list.

**Fix.** It checks the prefix. A hash may be that of any ID, so it needs a token without one. If such a text is not in the list, both of its meanings are cancelled.

**Test.** `named_tokens_are_limited_and_come_and_go_without_a_restart` and `cancelling_an_id_stops_a_call_that_has_not_finished_and_changes_no_reply`. Both failed before the fix.

**Cost.** A token with a prefix can no longer cancel from the list.

**Limits.** The command fails for the IDs `.` and `..`, which its HTTP library removes from a path. Their hashes work.
