# Continuous backup, and restoring to a moment

## The problem

A [backup](backup.md) from a scheduler loses all that has happened since it ran, and cannot return to just before a bad deploy. The goal is a copy at most 10 s behind, and a restore to at most 10 s before any time.

## What to copy

| option | |
|---|---|
| The log after a checkpoint | Not built. It could restore to any epoch. But it needs a second way to restore, and the log must wait for the copy or leave a gap in it. |
| Only each checkpoint's new segments, never merged ones | Not built. It would save what compaction rewrites, which is [two to three times](checkpoints-by-work.md#what-is-stored) the checkpoints' bytes. But the destination would need a compaction of its own. |
| The old command in a loop | Each round would read the whole state from the destination, list it five times, and read every index twice to remove old ones. A day has 28,800 rounds, so 96 workers leave about 3 million files. |
| **Ordinary backups, whose cost depends only on what is new** | Chosen. The format is unchanged, and so is what happens when a command dies. |

A round trusts the previous one instead of listing; `follow.rs` in the snapshot crate says why that is safe. Removing backups and reading old files happen on another thread, which reads each index once.
There is no lock. Two followers remove each other's marks, so both fall back to listings. A lock would have left a gap in each rollout, and after each kill.

**Our first mark was wrong.** It was one file that each round overwrote. The tests' store refused that: a name never gets other bytes, which is what makes a late or repeated write harmless. Each mark now has its backup's name.

## Checkpoints

A busy cluster takes one about every 3 s, so that is the interval. The lag peaks at the longer of 3 s and one round, plus the next round.
A command's request for checkpoints used to stand beside its pin for up to 30 s, at two checkpoints a second. It is now released before the pin, which also helps `export`.
An idle cluster still takes checkpoints for each round, and pays for their requests. Skipping those would need a record that nothing has changed, or `--until` could not tell idleness from a gap.

## Finding a moment

The time could have gone into the index's name. But an older build would then overlook new backups, restore a stale one, and remove their files. So `--until` bisects the indexes, and reads eight neighbours on each side for backups that ran together.
Retention does not bisect: it reads from the oldest on, so times that are out of order can only make it keep more.

A backup's time was that of its pin, which comes after the checkpoint has been stored. Under load that could be seconds late, and a restore older than it said. It is now that of the first cut seen after the checkpoint's epoch.

A gap of over 10 s is refused, because a mistyped zone or day would otherwise lose hours with only a message. The Python command forced its zone to UTC, so `14:03` would have meant another time than in Rust. `backup` and `restore` now keep the operator's zone.

## The IDs of actions

An ID depends on the epoch's seed, which comes from a worker's own random number, the view and the epoch. A restore repeats none of those, so nothing had to change.
A test restores one moment twice, and sends the original's 20 later request IDs to the same entity each time. It gets 60 different IDs, and the action that was pending keeps its own.

## Measured

[The guide](../docs/operations/backup-reference.md#following) has the figures. Following added 4 and 12 ms to the p99 in two pairs, and nothing to the median. The third pair's 111 ms without a follower is unexplained.
On four shared cores that admitted 6,300 calls a second, the worst lag was 4.1 s, and the restored state was 0.9 s old. Not measured: a distant bucket, a large state, and a day's worth of files.
At 58 bytes of checkpoints and at most 125 of merges for a purchase, 250,000 a second would make up to 46 MB a second, or 4 TB a day. A large merge is copied within one round, so it is the likeliest cause of a lag over 10 s.
