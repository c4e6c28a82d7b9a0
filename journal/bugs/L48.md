# L48: `backup --keep` deleted the kept backups' files if a listing was empty

**Found** by an independent check of the operator's tools, on real processes. Commit fb3f8a36 has it too.

**Seen.** One of two endpoints denied every object and listed none, as in [K45](K45.md), but carried out deletes. The other went down during a prune. The command succeeded, and no backup could be restored.

**Cause.** A prune takes the files that it may delete from one listing, and the backups that need them from later ones. It believed a later one that had no backup at all.

**Fix.** Each later listing must have the newest backup that the prune has checked, or a later complete one, for which alone another prune removes it. Otherwise the prune fails before it deletes a file. [Clean-up](L46.md) has the same rule.

**Test.** `a_prune_deletes_nothing_that_a_kept_backup_needs` lets such an endpoint take over at each of the prune's reads, for six lengths of time. It failed before the fix.

**Cost.** None.

**Limits.** A listing that has the newest backup and leaves out an older one is still believed. The fault model requires complete listings.
