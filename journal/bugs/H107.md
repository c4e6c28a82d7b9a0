# H107: `upgrade` waits without end if a large value is lost

**Found.** By a review of the fix for [L47](L47.md).

**Seen.** With one live large value lost, `upgrade --check` failed at once and named the object. `upgrade` itself said nothing for the minute that it was watched. Calls went on under the old version.

**Cause.** The new workers' check reads large values. A load that is not urgent takes a missing object for one that clean-up has removed, and waits for the next checkpoint, which has the same hole. That stage of the command has no limit.

**Fix.** A new worker whose load fails for damage reads that part once more, and believes a missing object only if a second endpoint agrees, where the store has one. Since [B70](B70.md), a listing must agree too. It notes every object that this load misses, and then reads the control log to its end.
Clean-up never deletes what the newest checkpoint needs, and no later checkpoint needs a deleted object. So if each of those objects was already missing while this checkpoint or an earlier one was the newest, clean-up is not the cause.
The worker then refuses the upgrade, and the command prints the reason. Otherwise it waits for the next checkpoint, as before. The rule is in `crates/node/src/worker/storage/losses.rs`.

**Rejected.** Counting failures could refuse a sound upgrade whose slow check clean-up overtakes twice. So could comparing their messages: a worker that lags behind the log may load two old checkpoints that share an object.
A message may also name a harmless loss, when it was another object that the load could not do without.

**Test.** `a_new_version_stops_if_one_checkpoint_after_another_cannot_be_checked`, which was expected to fail, the tests in `losses.rs`, and `test_an_upgrade_stops_and_names_a_lost_large_value` on real processes.
We ran the first case again, with a large value and with an index's note. The command named the object after about 2 s, and calls went on under the old version. Without the loss it succeeded.

**Cost.** A part of an upgrade's load that fails is read twice. An upgrade is also refused if the old workers would soon have saved the lost values again from memory. `upgrade --check` fails at such a moment too, and both pass afterwards.
The simulator's own loads never report a loss, so it does not try the rule.
