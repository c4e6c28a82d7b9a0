# W112: `import` still ran a renumbered row twice

**Found** by a review of the fix for [W106](W106.md).

**Seen.** A row ran again under its new number if that was also one of its arguments, or if the row that took its old number was malformed.

**Cause.** In the first case the new call never equalled the old one. In the second, the old ID was not compared at all.

**Fix.** The IDs of malformed rows count as edited. A new row is also compared with the old ID in place of each argument that equals its own.

**Test.** The keys `moved` and `pushed` in `test_a_row_runs_once_however_it_is_spelled_or_typed`.

**Cost.** Each such argument adds up to two requests to a comparison.

**Limits.** A row that gets a new number and another edit at once, while a different row takes its old number, looks like a new row, and runs.

[W117](W117.md) has since replaced the comparison of new rows with one rule, which needs no guess.
