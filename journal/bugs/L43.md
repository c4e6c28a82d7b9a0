# L43: a change to an `attrs` record that was passed through `self` was lost

**Found** by an independent check of the fix for [L41](L41.md), on real processes.

**Seen.** `self.credit((self.pot, 1), 30)` committed a debit without its credit, if the pot was a Pydantic model and the `1` had to become a `Decimal`. So it went with an `attrs` record.

**Cause.** The copy of a converted value was watched only if a list of mutable kinds had it.

**Fix.** Every copy is watched, unless the value is known to be constant at every depth. The same list decides which defaults each call gets a copy of. We extended it there too, and took that back, since an `attrs` sentinel was no longer itself. A worker undoes a change to such a default anyway.

**Test.** `test_that_holds_for_every_kind_of_record` in `python/tests/test_direct_calls.py`.

**Cost.** That of L41.
