# L510: an old log passed if the first worker's later objects were lost

**Found** by [reading a rewritten test](../last-reading.md), which had dropped the case of an epoch that only a mirror shows. Confirmed on real processes.

**Seen.** Three workers stored 2,000 objects. We put back a log that ended with epoch 668, emptied the workers' folders, and deleted worker 0's checkpoints after that epoch. Their mirrors and the other workers' parts stayed, up to epoch 853.
The cluster ran, without the calls that it had answered in between. A build that lists the whole store refused the same case.

**Cause.** A new worker's [skim](../stuck-rejoin.md) skipped all mirrors, and the rest of a view once it had seen one worker's checkpoints. So one worker's objects spoke for the whole store.

**Fix.** It skims the mirrors view by view too, which takes up to twice the pages. No release had the bug.

**Test.** `a_new_process_skips_most_objects_and_finds_the_newest_checkpoint_of_every_view` has that case again, and allows 22 pages instead of 16.

**Limits.** A checkpoint that has lost both that worker's object and its mirror is still missed. So is one that this worker has yet to store.
