# H103: the scrub could fill a store with mirrors

**Found.** By reading [the mirrors](L33.md#mirrors) beside [the store's limit](H34.md).

**Seen.** With 70% of `--store-limit` in use, the scrub added a mirror to every object that had none, as after an upgrade. A store of rows would double.

**Cause.** The scrub did not ask for room. Nor did its writes count as this worker's, so they caused no new listing.

**Fix.** It adds a missing mirror only if the store stays under the 55% at which it counts as crowded, and those writes count. Otherwise it warns once in each view, and tries again in its next round. A damaged mirror is always replaced.

**Test.** `the_scrub_adds_no_mirror_to_a_store_that_lacks_room` runs real workers. `a_scrub_adds_mirrors_only_while_the_store_has_room` is in the snapshot tests.

**Cost.** In a crowded store, an object can stay without a mirror until it is merged.

**Limits.** Merges always write mirrors, so an upgrade still needs the room that the changelog asks for.
