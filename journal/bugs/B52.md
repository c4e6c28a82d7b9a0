# B52: `feed` passed over every message while the cluster lacked its function

**Found** by an independent check of clients and connectors.

**Seen.** A feeder started before the upgrade that added its `--function`. It listed all 50 waiting messages as refused, and moved its cursor past them.

**Cause.** `unknown_function` counted as the message's fault, although the command had named the function.

**Fix.** `feed` and `import` then stop with an error, as they do for a forbidden function.

**Test.** `a_forbidden_function_is_the_fault_of_whoever_named_it`.

**Cost.** The feeder must be started again after the upgrade.
