# An independent check of indexes, jobs and continuous backup

The check listed the promises of [indexes](../docs/guide/indexes.md), [jobs](../docs/guide/jobs.md) and [following](../docs/operations/backup.md#following-a-cluster), used them from Python, TypeScript and `curl`, and read their code.
It ran on debug builds on an overloaded machine, so it says nothing about speed.

## The record

`python/tests/test_index_faults.py` sends random calls and queries for 300 entities, and records each reply. A model that knows only scans then replays them in the order of their positions.
The calls race for unique values, swap them, add blindly to an indexed field, abort, delete and recreate, and join a group only if the index shows room. Jobs run all the time, over a map or over an index in which each call moves its own entry. Every third is cancelled.
Each round upgrades to a version with two more indexes, rolls back, kills two workers, freezes two nodes, and rescales.

| run | replies | jobs | wrong |
|---|--:|--:|--:|
| six rounds, before the fixes, with two followers | 48,085 | 87 | 0 |
| four rounds, after them, with values of over 255 bytes and a rebuild begun before each kill | 35,618 | 70 | 0 |

## What broke

The faults found nothing. Reading found the first three, and typing odd values the other two.

| break | cause | fix |
|---|---|---|
| A unique index that came back after a rollback granted a duplicate. | An entity took its former value again. Its stale note had that value, so nothing seemed to change. The removal of a dropped index was too quick for the random run to meet this. | Any assignment to a unique field needs the complete index. |
| During a build, a new entity got a unique default, such as 0, that another had. | An entity without a note was taken for an old one. | Only a stored value counts as old. |
| After an edit of a conversion's body, entries would keep the old results for good. | An index's identity has only the conversion's name. | The upgrade's check repeats each conversion that an index relies on, and refuses another result. |
| A UUID in upper case found nothing, and a range of dates from `1/1/2031` returned 2030. | Both were compared as text. | They are kinds of their own, which a query parses or refuses. |
| `--until "2026-07-01 12:00 EST"` meant winter time, and the same with `CET` summer time. An hour too late restores the bad deploy. | The zone database has both names. | Only places, UTC, GMT and offsets are taken. |

For conversions, three other options were rejected on paper. A build at every upgrade would stop queries each time, since conversions stay for good. A build that stores the converted values would forbid a rollback. A walk in the background would give wrong answers until it ends.

The check's first form compared an entity's small fields with the entries in its note. But the check sees one entry of a snapshot at a time, and a field or a note of over 255 bytes has an entry of its own.
So it accepted a wrong edit in four of the five cases of `an_edit_of_an_indexed_conversion_is_refused_if_it_changes_any_result`: no entry, a long result, a long stored value, and both.

Now **the note has the input of each conversion and a hash of its result**, also if that result gives no entry. The code that computes an entry records them, and the check reads only the note, whatever its size. All five cases are refused.
A short hash alone would not do, since a long stored value lies apart from it. Joining the two would take memory for each such entity.
The price is a byte in every note, and a copy of each unconverted value with about 25 bytes more. An entity whose copies exceed a field's 16 MiB would stop the build, which we have not tried.

## What held

| promise | how it was tried |
|---|---|
| Order, ranges and pages | 150 entities with `None`, integers from -2^63 to 2^64-1, -0.0, the least float, NUL, emoji, times from the year 1 to 9999 and zones, against Python's sort, in both directions. |
| A build and jobs go on through crashes. | 100,000 entities, eight jobs that change a field, and an upgrade that makes it unique. All workers were killed at a third of the build. Counts and indexes were exact. |
| A job's call harms no other. | One of 2,000 calls hung. It was set aside, and the job ended after 6 s with 1,999 and 1. |
| An upgrade refuses what an index would get wrong. | A string of 600 bytes, and an enum whose `_missing_` reads a stored value as another. |
| Old data | An index over backups of 3d6868b and cd38d0cb matched an export. They have only three such entities. |
| Tokens | Four named tokens on queries, lists, `rebuild` and `cancel`. |
| Erasure | A job deleted entities. After `purge`, no file of the cluster had their values or keys, and after `--keep-for` no backup had. |
| Following | Two followers wrote to one S3 bucket (versitygw) through the six rounds, with `--keep-for 60s`, and one was killed every few seconds. Neither logged a failed backup. All 38 kept backups passed `verify --until`, and were at most 3.1 s apart. |
| Restoring to a moment | Four restores matched the model at their positions, and each job's calls had run once. One came from a restored cluster that had followed into the same bucket. |

## Where the guide was wrong

- A job over an index goes on after its starter has been deleted. The guide said that it stops. Deleting a fan together with its orders needs it to go on, so the guide changed.
- A job misses an entity whose entry a call moves behind it, even within the range.
- A named token with `--admin` cannot list jobs or indexes unless it may call everything, as for browsing.

Swapping two unique values in one transaction aborts unless one is cleared first, as the guide says.

Not tried: Rust applications and the Rust client under these faults, a worker that is short of memory, an action's continuation that needs an incomplete index, and the lag at peak load.
