# W134: a clock that jumps just after `confirm-time` is believed

**Found** by one of 20,000 new seeds of the simulator: 17180496321 of `--additions`.

**Seen.** All workers stop, and one of seven machines comes back, so the time stands still. The operator confirms that machine's clock, which is right. 17 µs later, before any epoch has used
the confirmation, the clock jumps 2.2 s ahead. Epoch 32 takes its time from it. So a single clock moved the time by more than the 2 s that [the guarantees](../../docs/guide/guarantees.md#the-clusters-time-moves-only-on-evidence) allow.

**Cause.** [A confirmation](../cluster-time.md#decisions-within-it) names the time that it confirms. It needs a while to reach an epoch, so `decide` accepts it while the present machines' clocks show up to 30 s more, and then takes
the time from those clocks. It measures the confirmation's age on the very clocks in question, so a jump looks like a record that came late.

The error is at most 30 s beyond the confirmed time, since a longer jump voids the confirmation. Most of the present clocks must jump between the command and the epoch that uses it. Timers can then run, and `until:` IDs expire, that much early.

The simulator meant its operator to act only after the faults, but `nudge_clocks` sets one last clock after a sleep that can outlast them. That is why few seeds get here. A real clock can jump then too, so the check and that fault both stay.

**Options.** We built the third.

| option | |
|---|---|
| Accept a confirmation for only 2 s | With a slow log or a recovery, every confirmation could lapse before an epoch uses it. |
| Take the confirmed time, and not the clocks' | The time would be up to 30 s behind right clocks, and be carried on from there. |
| Void a confirmation if a worker's wall clock has moved against its monotonic clock since the confirmed time | Each worker's reading has to say so, which changes what workers send each other, but nothing that is stored. |
| In a standstill, let each worker report its wall clock without the jumps of the last 30 s | It changes no message. But an operator usually ends a standstill by setting a clock right, and the reported clock would then be the wrong one. |

**Fix.** A confirmation counts only for clocks that have not been set since. Each reading says for how long the worker's two clocks have moved alike, to within half a second, and that run must reach back to the confirmed time.
A new process has no such run, since its clock may have been set before it started. Two more ways led to the same error:

- The command confirmed each cut's clocks until the time moved, so it would at once have confirmed the clock that had jumped. It now confirms once, and fails if that lapses.
- A clock that is set back comes to the confirmed time again, with a steady run behind it. So a cut whose clocks are outside the confirmation's 30 s ends it for good.

**Test.** `a_clock_that_jumps_just_after_its_confirmation_does_not_move_the_time` in `testing/sim/src/time.rs` plays the case, and was expected to fail before. It first ran the seed, which missed the case once the simulator's timing had changed.
`a_confirmation_counts_only_for_a_clock_that_has_not_been_set_since` and `a_confirmation_ends_once_the_clocks_have_been_set_back` test the parts. No test sets a clock while the real command runs.

**Cost.** Three bytes for each reading. The command takes up to 30 s to fail, since a cut does not say that a confirmation was passed over.
