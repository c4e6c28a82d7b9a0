# W75: Records with an empty `id` ran only once

**Found** by an independent check of clients and connectors.

**Seen.** Three equal records with `"id": ""` counted as committed, and one ran.

**Cause.** The empty text was taken for an identity.

**Fix.** It is refused, as with `--id`.

**Test.** `a_fixed_file_runs_only_its_new_rows`.

**Cost.** None.
