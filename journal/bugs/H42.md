# H42: four seeds missed the limit on progress after the faults

**How it showed.** Seeds 7037558, 7037559, 7037562 and 7043023 of `--mixed` failed, with no wrong answer.

**Cause.** There were two. In 7043023, a screened batch stayed open for a second while a request waited for the store. A lone worker ran empty epochs meanwhile, as fast as it could, and no checkpoint could complete. It died, and four workers had to replay 5,700 epochs over a network. In the other three, commits never pause. One worker must take bursts of up to 10,000 calls, with one record for each epoch and shard, one epoch in flight, a log that takes 25 ms and a checkpoint after every 5 ms of work. It runs 16 epochs a second and sheds most calls, and the last burst ends a few seconds after the limit.

**Fix.** While requests wait for the store, screening starts an epoch only every 20 ms. An answer from the store still starts one at once.

**Test.** `a_screened_batch_that_waits_for_the_store_leaves_few_epochs_to_replay` is that seed. It failed just before the fix, but any change to the schedule may make a seed miss its case.

**Cost.** None.

**Limits.** Nothing was changed for the other three seeds. Commits never pause in them, so they break no promise: the simulator also demands that a backlog is gone after 30 s, which depends on the load. They end so close to that limit that unrelated changes make them pass or fail.

**Attacked.** An independent check tried the four seeds again, and they passed. Their schedules have changed, so that shows little. It did not trace the original runs again.
