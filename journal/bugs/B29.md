# B29: a damaged replica had no room to rebuild

**Found** by an independent check of the log.

**Seen.** After one flipped bit, a replica with 2.3 GB of events filled a disk of the documented size, and never caught up.

**Cause.** It kept the damaged files until it had a second copy of everything.

**Fix.** It deletes them when its disk runs short, provided that both others have their data, and one of them leads and knows of no damage. Otherwise they may be the last copy, and stay.

**Test.** `a_damaged_replica_needs_no_room_for_two_copies`.

**Cost.** On such a disk, the damaged files are gone before the new copy is whole.
