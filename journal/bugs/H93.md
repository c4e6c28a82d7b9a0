# H93: two live OSDs waited for a dead one

**Found** while tracing one failure of `an_osd_that_went_back_in_place_makes_no_majority_with_one_that_is_behind` ([U9](U9.md)).

**Seen.** One OSD was dead, and the other two had been marked down although they ran. A stall or a slow disk can do that. Neither came back, and a write timed out after 100 s.

**Cause.** An OSD that was marked down boots again only once it reaches a third of the OSDs that are up. Only the dead one was. And only an OSD that is up may report another. The monitors notice a silent OSD by themselves after 15 minutes.

**Fix.** OSDs send the monitors a beacon every 2 s, and count as down after 12 s without one. Letting an OSD boot without reaching its peers was rejected, since one that is cut off would then keep reporting the sound ones.

**Test.** `two_osds_return_although_only_a_dead_one_counts_as_up`.

**Cost.** One small message for each OSD every 2 s.
