# Leads that nobody has tried

The last independent checks and reviews saw or suspected these. None is confirmed, and none has a test. Those that could lose data or answer wrongly come first.

| lead | from |
|---|---|
| With listings of 15 s, a purge had not ended after a minute. | two runs |
| One long `float` beside 20,000 long decimals brought back the `retry` of [B76](B76.md). | one run |
| A subclass that was passed through `self` aborted if its base had `extra="forbid"`. A discriminator that is a plain enum's member could not be stored. | one run each |
| With serde_json's `preserve_order`, a `Value` that a client sends might arrive sorted. | reading |
| [H97](H97.md) might remain if clients want only one follower. | reading |
| A feeder waited behind a message whose validator never ends, for the 9 s that it was watched. It also checks each rejected message again, which took about 12 s for 1,380. | one run |
| `/v1/events` answered 503 between an accepted replay that differed and its first checkpoint. | runs before and after L45's last fix |
| After a kill and a restart of `up`, a gateway kept exiting with status 1 about every 15 s, as it does if its port is in use. Its log was not kept. | one run |
| fb3f8a36's `up` did not start within a minute on a folder that had crashed under this release. This release opened it whole. | one run |
| The scrub compares the store's room with a whole object's size, not its mirror's, so it may add fewer mirrors than fit. | reading |

These have left this list:

- The trim of an older copy is [L450](L450.md), the export by another version [W450](W450.md), the untagged float [W451](W451.md), and the replica's note [H450](H450.md).
- `1.5e300` arrives under `Any` as the integer with those very digits, which Python tells from the float. That is [documented](../../docs/guide/http-reference.md#when-two-calls-are-the-same), and no receiver can do otherwise:
  both spellings are the same call, so they must run alike. Between functions it stays a float.
- Former shapes [are gone](K12.md), so going back has no such check to skip. It is judged by [the rule for declared changes](../declared-changes.md). We only read that.
- A renamed member under Pydantic's `extra="allow"` is now [a change that must be declared](W149.md). We did not repeat that run.
- After a restored cluster had backed up, its original's follower added one more backup, since a follower did not look at the newest one while it trusted its own last. It now does whenever another command has been at work.
  The test is `a_follower_adds_no_backup_behind_one_of_a_restored_copy`. Two backups that begin at the same moment can still both succeed, and a restore then asks which one is meant.
