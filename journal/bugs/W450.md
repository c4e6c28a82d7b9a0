# W450: an export by another version printed its own defaults

**Found** as [a lead](leads-untried.md), and confirmed on real processes.

**Seen.** An upgrade changed a field's default from 100 to 200. The old version's `export` succeeded, and printed 100 for an entity that had never assigned the field.

**Cause.** Another version was checked as if it were to take over the stored data. Defaults are not stored, and a version that returns may also read values through its own conversions.

| option | verdict |
|---|---|
| Record each default, and compare those too. | Not built. It changes a stored format, and leaves the conversions. |
| Refuse an entity with an unassigned field. | Not built. That is most entities, and an export would fail at a later date. |
| **Refuse every other version.** | Chosen. The second kind of check is gone, also from the console's list of entities. |

**Test.** `test_another_version_shows_no_entities` in `python/tests/test_upgraded_values.py`. The tests of the removed check went with it.

**Cost.** A program that was edited or built again can no longer export from a cluster that runs the earlier one.
