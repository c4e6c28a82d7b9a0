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

**Still open.** The timer is tried again in every epoch, whatever it costs, since its queue keeps beginning a new sweep (`timer_quota.rs`). [A later check](../log-and-old-data-check.md) added a steady client to the script.
It made 84 calls in 5 s before the timer, and then 27 in 20 s. A run of the timer took up to 0.5 s, with a debug build of the Python package on a busy machine. The timer committed once the disk had grown.
A queue whose timers were all shed should rest for some times as long as they took. That was not built, and no test shows this.

**Limits.** Writes that fit singly but not together, or a disk that another program has filled within the last second, still end a view.
