# B18: A signal to the process group of `up` left no last checkpoint

**How it showed.** Without a terminal on its input, `up` was stopped by a signal to its process group, as `timeout` or `kill %1` in a script sends. It took no last checkpoint, so the next `up` refused an edited application.

**Cause.** Only with a terminal did the nodes get process groups of their own. Otherwise the signal ended the log at once. They were left in the group so that killing it would kill them too.

**Fix.** Without a terminal the nodes now share a group of their own (`crates/local/src/node_group.rs`). A shell stays in the group of `up` and ignores SIGTERM and SIGINT. If anything else ends it, a second shell kills the nodes' group. Killing only `up` leaves the nodes running, as before.

**Test.** `a_signal_to_the_process_group_stops_the_nodes_in_order_unless_it_kills` in `examples/larkspur/tests/cluster/up.rs`.

**Cost.** Two idle shells for each cluster. After SIGKILL to the group, the nodes end a moment later than `up`. SIGSTOP to the group freezes only `up`.

**Limits.** A signal that is sent to each node still ends it at once. systemd does that unless the unit has `KillMode=mixed`, which the guide now says. Without `/bin/sh`, `up` warns and leaves the nodes in its group.

**Attacked.** No independent check has tried the fix.
