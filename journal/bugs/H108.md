# H108: one lost object stops every later import under a name

**Found.** By reading, and then reproduced on real processes, twice in two runs.

**Seen.** 200 rows were imported, and one object was removed while the cluster was stopped. Its mirror stayed, and all 200 entities were whole. The same import with one more row then waited for the 40 s that it was watched, and said only that the gateway was `overloaded`. No row ran. Without the loss it took under a second.
The worker's log named the object. So did `backup` and `purge`, which both failed.

**Cause.** `import` notes its rows' IDs in pages of text, and reads them all before it sends a row. A page of over 255 bytes is a large value, and [mirrors](L33.md#mirrors) leave those out. A page is written once, so it can neither be overwritten nor deleted, as other lost values can.

**Fix.** A page is now the only entry of a sorted map, which mirrors have, as [a long index note](L47.md#notes-in-a-map) is. Earlier pages are read as before. Going on without a page is not safe, since it may be the only record that another run holds an ID, or that one was withdrawn.
The same object usually has the rows' replies too, whose IDs then get `retry` in any case.

**Test.** `an_imports_notes_outlive_a_lost_object` was expected to fail before.

**Cost.** The pages are stored twice, and stay in memory: each row's ID and up to 18 bytes. We did not measure a large import.

**Still open** for the pages of earlier releases. Put the object back, or restore a backup. Otherwise import only the rows that have not run, under a new name, which does not mend backups and purges.
