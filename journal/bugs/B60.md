# B60: `feed` passed over every message while the cluster lacked a parameter

**Found** by an independent check of the fix for [B52](B52.md), on real processes.

**Seen.** A release added an optional parameter, and its feeder started before the upgrade. All 50 messages were refused with `bad_request`, and the cursor passed them.

**Cause.** The feeder stopped only for an unknown function.

**Fix.** The second fix of B52 covers it: the feeder stops if the cluster rejects the function or the arguments of a message that its own version takes. Other rejections, such as a reused ID, do not depend on the version.

**Test.** `only_what_another_version_could_take_stops_for_a_sound_record`.

**Cost.** As for B52.
