# H91: a flaky link to the log filled it with copies of cuts

**Found** by the simulator, with seed 9103020 of `--restores`.

**Seen.** Calls were answered 33 s after the last fault. Two bad calls had restarted the only worker five times, and each time it needed 4 to 5 s to join.

**Cause.** We first suspected the coordinator's wait for expected workers, but that did not apply. The worker was reading the control log, which held over 2,000 copies of cuts.
For 6 s, worker 0's appends had arrived while the answers were lost, and it had sent all its 64 unconfirmed cuts again in each round. No checkpoint came between the restarts, so nothing was trimmed.
A real reader is much quicker than the simulator's. But a real round can have 64 MiB of outputs, which take the log's disk.

**Fix.** Once two rounds in a row have failed, worker 0 repeats only the oldest cut. The others follow when one is accepted.

**Test.** The last part of the scenario `failed_appends`. The seed is no test of it, since the fix changes the faults that it draws.

**Cost.** After two failed rounds, later cuts are confirmed one round trip later. A change of the log's leader usually fails only one.
