# H111: a full disk kept the segments that it had already emptied

**Found** when `a_journal_with_more_events_than_there_is_room_to_copy_is_freed` failed in 1 of 47 runs. With many copies at once it failed in 24 of 149.

**Seen.** Nothing committed any more. In each of the 12 failures that we examined, two or three replicas had logged that they could not write to the disk.
Three that we looked at closely had 63 of 64 MiB in use on those replicas, of which 10 MiB were the journal's oldest segment, whose events had already been copied.

**Cause.** Cuts that are never refused arrived while a replica copied events out of its journal, and together they filled the disk. [K28](K28.md) expects that to pass, since the copied segment is then deleted.
But a purge is a job of the journal's writer, and waited in its queue behind those appends. The writer repeats an append until it succeeds, so the append waited for the purge's space, and the purge for the append.

**Fix.** When a step of an append fails, the writer first trims its files as far as Raft has purged, but not beyond their end. The purge itself still runs in its turn.
The saved summary covers those entries, so a restart would drop them too. No truncation is overtaken, since Raft awaits each. Nothing changes while writes succeed.

**Test.** `a_purge_frees_its_segments_while_an_earlier_append_cannot_be_written` fails without the fix. The first test is unchanged. Side by side, it failed in 12 of 32 runs without the fix, and in none of 221 with it.
It passed 247 more runs, 131 of them with replicas paused for up to 1.2 s, which mostly changed the leader. In 213 of those 468 runs a disk was full for a moment.

**Cost.** None while the disk takes writes.

**Limits.** As in K28, records that are never refused can fill a disk on which no segment has been emptied yet.

**Attacked.** A review filled three replicas' disks, with kills and power cuts just as the journal was trimmed out of turn. No acknowledged record was lost.

## A vote behind the append

**Seen.** Raft also awaits the write of a vote. If one queues behind the failing append before Raft has purged the emptied segment, that purge is never asked for, and failing disks themselves cause elections.
That review showed it on real processes, with a slow save of the summary. Nothing committed until the replicas were restarted, which freed the segment.

**Options.** We built the third, and worked out the others on paper.

1. *Let the vote overtake the append.* The expected failure asked for that. But Raft takes a stored vote as proof that all before it is stored, and would acknowledge entries that are not on the disk.
2. *Trim the segment without Raft.* A leader's replication may still be reading it.
3. *Do what the operator did.*

**Fix.** A replica that cannot write, and has kept an emptied segment for a second, opens its folder again, which purges. That is a crash as far as Raft knows. It can happen once for each segment.
The first fix stays, since it frees the disk without ending any connection.

**Test.** `a_replica_that_cannot_write_frees_an_emptied_segment_without_raft` takes the place of the expected failure. [A later check](../log-and-old-data-check.md) saw it fail without the fix. Nobody has repeated the review's run on real processes.

**Suspicion.** By reading, a cut whose append has timed out may still be stored, so each repeat takes its space again.
