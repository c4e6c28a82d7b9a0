# H105: a timer whose writes never fit in the log ends one view after another

**Found** by an independent check of the core.

**Seen.** Another file left 36 MiB of the log's disk, and a timer that writes 61 MB fell due. In 35 s the cluster reached its tenth view, other calls paused for up to 11 s at a time, and the timer never ran. A small timer did.

**Cause, by reading.** The log refuses the epoch, and that ends the view. [The fix for H96](H96.md) sheds timers only while the log says that it is short. That does not depend on the size of the refused record, so the log has room again, and the timer runs again.
Nothing remembers which timer caused the refusal, and a timer is never given up.

**Options.** We built the second.

| rule | |
|---|---|
| Shed all writers for a while after a refusal. | It stops every timer and call for the sake of one, and the view still ends after each wait. |
| Shed only what is too large for the log. | Workers heard only one of three states from the log, and not its free bytes, so it changes the protocol. |

**Fix.** The log says each second how many bytes of work it would take. A transaction that writes more is shed: a call gets `retry`, and a timer stays due. The plan records that, so a replay has no such rule.

**Test.** `only_a_call_that_writes_more_than_the_log_has_room_for_is_shed`. The script that showed the case had failed in three runs of three. In one run after the fix, no view ended in 45 s, and it is gone. We did not measure the other calls meanwhile.
`a_timer_that_writes_more_than_the_log_has_room_for_ends_no_view_and_runs_once_it_fits` replaces it, with a timer of 14 MB and a disk of 12 MiB. Without the log's reports it fails, but no view ends, probably since those writes fit once they are compressed.

**Cost.** Writes count as they are before compression, so one that would just have fitted is shed too.

**Runs in vain.** The timer was then tried again in most epochs, whatever it cost, since its queue kept beginning a new sweep (`timer_quota.rs`). [A later check](../log-and-old-data-check.md) added a steady client to the script.
It made 84 calls in 5 s before the timer, and then 27 in 20 s. A run of the timer took up to 0.5 s, with a debug build of the Python package on a busy machine. The timer committed once the disk had grown.
A sweep now rests for nine times as long as its shed timers ran, and at most 10 s, so that one which could run again keeps its 30 s. Resting the whole queue would have held up the function's other timers, so newer ones still start.
In `a_slow_timer_that_the_log_has_no_room_for_takes_little_time_and_delays_no_other`, a timer of 0.5 s took 61 of 65 s of a simulated clock without the rest. With it, the test allows a fifth. We did not measure it on real processes.

**Limits.** Writes that fit singly but not together, or a disk that another program has filled within the last second, still end a view.
