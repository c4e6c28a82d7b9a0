# B52: `feed` passed over every message while the cluster lacked its function

**Found** by an independent check of clients and connectors.

**Seen.** A feeder started before the upgrade that added its `--function`. It listed all 50 waiting messages as refused, and moved its cursor past them.

**Cause.** `unknown_function` counted as the message's fault, although the command had named the function.

**Fix.** `feed` and `import` then stop with an error, as they do for a forbidden function.

**Test.** `a_forbidden_function_is_the_fault_of_whoever_named_it`.

**A second fix.** Without `--function` each message names its function, and the feeder still passed over all of them. So it did if only a parameter was new.
When the cluster rejects a message's function or arguments, the feeder now checks them against its own version of the application. If that takes them, it stops before the key's next message leaves.
To stop for every unknown function would let one misspelt message block a topic for good. `a_feeder_passes_over_no_message_that_only_the_clusters_version_cannot_take` failed before the fix.

**Cost.** The feeder must be started again after the upgrade, with the cluster's version.

**Limits.** A message that neither version takes counts as malformed, and goes to the file of refusals. So upgrade a feeder before its producers.
