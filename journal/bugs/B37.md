# B37: a burst of slow calls ends over 30 s after the last fault

**Found** by `two_thousand_seeds_keep_every_promise`, with seed 1610, once [L37](L37.md) had changed that seed's course. Seed 2151492856 of `--jobs` looks alike, and failed in fb3f8a36.

**Seen.** The last call ended 30.6 s after the last fault. Commits never stopped, but a burst at a hot key went through at about 8 calls a second.

**Cause.** A time budget kept 250 ms of work, and shed the rest of the burst. It also shed a call after 128 epochs of waiting, however well the queue moved.
So each resend finished only a few calls, and the simulator's client waits up to 2.5 s before the next.

**Fix.** Calls that came within four epochs are a *burst*, which may keep 4 s of work for 512 epochs. Later calls have a backlog of their own, and half of the budget.
If they fill that backlog too, it is an overload, and all beyond 250 ms is shed as before.

| option | seed 1610, from the last fault to the audit's last reply |
|---|---|
| Keep a burst only until a later call waits behind it | 30.9 s |
| Give later calls a budget of their own | 28.4 s, since the burst was still shed after 128 epochs. In an overload, one step took 14 ms instead of 8 |
| The same, with 512 epochs | About 25 s, and 21.3 s without the audit, which is what the limit is for |
| **The same, with one budget for both** | 9.6 s, but [H23](H23.md) had changed the seed's course by then |

A backlog that piled up slowly was at first taken for a burst too, which doubled it. Most of the waiting calls must now have come together.

Seed 2151492856 went from 34.8 s to 30.3 s, and no call was shed after its fourteenth second. What remained was thousands of calls in epochs of 150 ms. On its new course it takes 15.7 s.

**Test.** `crates/epochwright/tests/hot_spots/bursts.rs`. Seed 1610 is no longer excused.

**Cost.** A call of a burst may wait for some seconds, where it used to get `retry` at once. While later calls pass a burst, a step runs at least six slow calls instead of three.

**A second fix.** A review on real processes sent one batch of 1,000 calls of 2 ms, and it was shed in three of four tries. Its reader admits it over about 30 epochs, so it looked like an overload. No rule inside the engine can tell those apart.
The workers now tell their engines when the readers' queues have just formed or are shrinking, and such epochs count as one.

On a very busy machine, 6 to 33% of the batch were then still shed, probably because a step with preempted runs doubled the estimate. A burst is now judged by its quickest step.

A cheap call at the burst's key had waited for up to 2.9 s, against 0.5 s before the first fix. Each function may now spend 1 ms on an entity in a step, whatever others have spent there. The longest wait in that script is 0.3 s.
The tests are `a_burst_that_is_admitted_over_many_epochs_finishes_too` and `a_cheap_function_passes_a_burst_at_its_key_from_the_start`.
The first now tells the engine what the readers would. `a_queue_is_a_burst_only_when_it_forms_and_while_it_shrinks` checks their side, and `one_step_on_a_busy_machine_sheds_nothing_of_a_burst` the estimate.

A call of the burst's own function that comes while the burst is being admitted is a part of it, and waits its turn. A burst of over 4 s is shed in part, as the guide says.
