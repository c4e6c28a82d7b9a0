# K5: the scrub lost its place, and left parity out

**Found.** The journal admitted it, in [L8](L8.md) and [H33](H33.md).

**Seen.** Each view began the scrub at a random object, so with frequent views some could go unchecked for long. Damaged parity was noticed only when a read needed it.

**Cause.** The scrub's state belonged to the view, and it read only segments.

**Fix.** Objects wait in a queue that belongs to the process, and go to its end when they have been checked. After an object's segments, the scrub reads its parity.
It stores the object again if that is damaged. If both tables are gone, the segments are copied to a new object, as in [L33](L33.md).

**Test.** `a_scrub_keeps_its_place_through_views_that_are_shorter_than_a_round` and `a_scrub_repairs_the_parity_itself`, in `crates/snapshot/tests/snapshots/repair.rs`. Both fail without the fix.

**Cost.** One more request for each object, and about 4% more bytes for a large one. The pace is the same, so a round takes that much longer.

**Still open.** A round over 100 GB still takes about four hours, and commits go on meanwhile. No scrub can close that gap, since an object can be damaged just after it was read. A quicker one only trades the store's bandwidth for a shorter gap, so the pace stays.
What can change is the harm. Since [L33](L33.md), unnoticed damage to large values and replies costs no later commit. Rows have a mirror. So a recovery stops only if the same block is lost from two objects within one round, beyond the parity, and the owner dies too. Any number of copies has such a case, and only a backup helps then.
`rows_that_are_lost_with_their_mirror_cost_no_later_row` is expected to fail.
A worker that restarts begins at a random object, so every object is as likely to be next.
