# H63: no action runs while the time is ahead

**Found** by an independent check on real processes.

**Seen.** After `confirm-time --ahead` with a lead of an hour, no action ran, and the runners stayed ready.

**Cause.** Runners, the operator's commands and the gateway's routes for actions and jobs made IDs that expired two minutes after their own clocks. Only the cluster's time decides when an ID expires.

**Fix.** All of them take the cluster's time: the gateway from its last cut, and the others from `/v1/status`, every 5 s. The later of that time and the own clock would have worked too, but a clock that is ahead would then keep an action's arguments from a purge.

**Test.** `test_a_runner_and_an_operator_need_no_right_clock` in `python/tests/test_standstill.py`. The gateway's part has no test.

**Cost.** One more request for each command, and one in 5 s for a busy runner.
