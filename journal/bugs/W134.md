# W134: a clock that jumps just after `confirm-time` is believed

**Found** by one of 20,000 new seeds of the simulator: 17180496321 of `--additions`.

**Seen.** All workers stop, and one of seven machines comes back, so the time stands still. The operator confirms that machine's clock, which is right. 17 µs later, before any epoch has used
the confirmation, the clock jumps 2.2 s ahead. Epoch 32 takes its time from it. So a single clock moved the time by more than the 2 s that [the guarantees](../../docs/guide/guarantees.md#the-clusters-time-moves-only-on-evidence) allow.

**Cause.** [A confirmation](../cluster-time.md#decisions-within-it) names the time that it confirms. It needs a while to reach an epoch, so `decide` accepts it while the present machines' clocks show up to 30 s more, and then takes
the time from those clocks. It measures the confirmation's age on the very clocks in question, so a jump looks like a record that came late.

The error is at most 30 s beyond the confirmed time, since a longer jump voids the confirmation. Most of the present clocks must jump between the command and the epoch that uses it. Timers can then run, and `until:` IDs expire, that much early.

The simulator meant its operator to act only after the faults, but `nudge_clocks` sets one last clock after a sleep that can outlast them. That is why few seeds get here. A real clock can jump then too, so the check and that fault both stay.

**Fix.** None of these was built.

| option | |
|---|---|
| Accept a confirmation for only 2 s | With a slow log or a recovery, every confirmation could lapse before an epoch uses it. |
| Take the confirmed time, and not the clocks' | The time would be up to 30 s behind right clocks, and be carried on from there. |
| Void a confirmation if a worker's wall clock has moved against its monotonic clock since the confirmed time | This looks right. But each worker's reading would have to say so, which changes what workers send each other. |
| In a standstill, let each worker report its wall clock without the jumps of the last 30 s | It changes no message. But an operator usually ends a standstill by setting a clock right, and the reported clock would then be the wrong one. |

**Test.** `a_clock_that_jumps_just_after_its_confirmation_does_not_move_the_time` in `testing/sim/src/time.rs` plays the case, and is expected to fail. It first ran the seed, which missed the case once the simulator's timing had changed.

**Cost.** None, since nothing has changed.

**Still open.** Confirm the time only once the machines' clocks have been set.
