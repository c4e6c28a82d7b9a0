# U21: a shed call's refusal could wait until its deadline

**Found** by a full run, in which `an_overloaded_key_is_noticed_although_its_epochs_are_as_long_as_pauses` failed. Its keys are random. It then failed for 7 of 60 seeds, and for none of 60 before [priorities](../priorities.md). The run before had passed by luck.

**Cause.** `overloaded` now promises that the attempt cannot run, so the reply waits until a cut has finished the call's record. A cut finishes a record only with all that are before it, which can take another epoch. With epochs of 0.9 s, refusals came after 4.5 to 5.0 s, and some missed the deadline.
We first suspected [the order of short backlogs](../short-backlogs.md). Without it, 6 of 60 failed.

**Fix.** A shed call that has waited for 3.5 s gets `unavailable` at once.

**Test.** That test is unchanged. It passed for 96 of 96 seeds, with a longest wait of 4.49 to 4.55 s. `a_shed_call_that_has_waited_long…` has no random keys.

**Cost.** Such a client is no longer told that its attempt had no effect. It repeats the call either way.
