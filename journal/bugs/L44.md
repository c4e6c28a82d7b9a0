# L44: `--keep-for` removed fresh backups when a standstill ended

**Found.** By an independent check of the operator's commands. fb3f8a36 has it too.

**Seen.** A cluster was stopped for two days, and its time then stood still. Three backups were taken with `--keep-for 24h`. After `confirm-time`, the next backup removed two of them, which were seconds old, and the last one from before the stop.

**Cause.** Pruning took a backup's date for its age. But all backups of a standstill have the date on which it began. [W78](W78.md) had taught that only to `--until`.

**Fix.** Only a dated backup can show that those before it are old. The backups of a standstill, and the last one before it, stay until a later one is old. Earlier releases did not mark them, so two with the same date count as undated too.

We checked the other uses of a backup's date. `backup list` and the other commands showed it as if it were right, and now add "or later". `--keep` and the choice of the newest go by position.
The search for two histories compares dates only to refuse a restore, among backups that only earlier releases could make.

**Test.** `the_backups_of_a_standstill_stay_until_a_later_one_is_old` fails without the fix. The case on real processes holds.

**Cost.** The backups of a long standstill stay for up to `--keep-for` after its end.
