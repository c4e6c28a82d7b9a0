# B53: the remedy for two lost disks did not help if they were damaged

**Found** by an independent check of the operator's tools.

**Seen.** The third replica's folder was copied over two damaged ones, as the guide and the replicas said. They kept giving the same advice.

**Cause.** The advice left out a step. Such a copy keeps the folder `rebuilding`, and any other file that the third lacks.

**Fix.** The guide and the message now say to move everything out of the two folders first. A replica cannot ignore the leftovers, since it could not tell them from those of a rebuild that has not finished.

**Test.** None, since only the advice changed. The check's run with emptied folders held.
