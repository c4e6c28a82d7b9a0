# L29: saving a lost object again passed the memory limit

**Seen.** A worker with a limit of 1,024 MiB held one sorted map of 8 million integers, in 370 MiB. The store lost one object, and the worker
saved that stack again from memory. It reached 1,414 MiB and was killed, with the only copy.

**Cause.** One checkpoint took the whole stack. Each entry was copied with its entity's key, and then had 48 bytes in each of two lists for sorting.
The limit of 16 MiB counted whole stacks by their compressed size, and always allowed one.

| option | why not, or why |
|---|---|
| Share the map's tree with the snapshot's thread, and encode it in order. | Rows in pages cannot be shared. The object is still whole in memory, which is too much for values that do not compress. |
| Freeze the partition, and write it as several objects, as a merge does. | Every page would need copying on write, at a cost to every call. |
| **Write a piece with each checkpoint, as ordinary writes.** | Chosen. Nothing is frozen, since a write between two pieces is saved anyway. Epochs also wait for only one piece at a time. |

The same case now peaks at 510 MiB, from 419. The cursor is a key, so it stays right when pages split. After the last piece, the manifest drops the stack's segments up to the last one that it had
before the first piece. It must drop a prefix: dropping only those segments could leave an old merged one below them, without the tombstones that covered it.

Replies and unpublished events are still saved at once. They have their own limits, a sixteenth of the memory for replies, and a reply must be stored only once.

**An independent check** read the cursor's code, and found that it could lose data. A piece ended inside an entity's map, and a call then emptied that map, which removes it from the row.
The next piece used the cursor's key in the entity's next map, and skipped the entries before it. The stack still counted as whole, so its older segments were dropped.
The key now counts only in its own map: `a_map_that_is_emptied_between_two_pieces_hides_no_entry_of_the_next`. The check did not measure the memory again.
