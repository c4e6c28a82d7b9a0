# An independent check of the change stream and of binary calls

Two changes removed a safety net each. A row's write became a patch, which is right only on the bytes that it was made from. And a value whose type proves that it arrives whole is no longer read back.
The check read both changes for cases in which that premise fails, and then tried each suspicion. It found two, and both are fixed.

## A patch could meet another state

An operator can accept a replay that differs from the first run. The view then took calls at once, and recorded patches on the new state. If it crashed before its first checkpoint, the old epochs were replayed
again. Code that is not deterministic may give the *first* result this time. The digests then matched, so the later patches were applied to a state that they were not made from, and nothing said so.

The scenario `accepted_divergence` showed it with a counter: one call had the reply 1, and the patch of the next, made on a count of 2, was applied on top. In a row of another length it would cut at the wrong bytes.

| option | verdict |
|---|---|
| a hash of the base in each patch | It costs bytes and time in every write, and can only stop the recovery. |
| no input until a checkpoint has the new state | Not enough alone, since deferred calls still run and write. |
| no outputs until then | Safe, since such epochs are replayed and their digests compared. But new replies would depend on a replay that is known to be unreliable. |
| both | Chosen. It costs one checkpoint's wait, after an operator's decision. |

## A Python enum could read back as another member

The proof trusted every member whose value is an `int` or a `str`. But an `__init__` can change `_value_` after the enum has filed the member, and a `str` enum's `__new__` can give it a text that is not its value.
Such a write used to abort with `bad_field`. It now committed, and the field then held another member, or aborted each reader with `unreadable_state`. Arguments and results changed too.

The first fix looked the value up in the enum's own table, and missed the second case. Now each member is encoded and decoded once, in both forms, when the application loads.

It was found by running 32 pairs of a hint and a value as a field, an argument and a result, with and without proofs. They had `bool` for `int`, NaN, huge integers, surrogates, and constraints of three libraries.
Only the enums differed.

## What held

A Python cluster of three workers, in a debug build on a busy machine, took about 25 calls a second from one client, which compared each reply with a model. The calls spliced texts from none to
several kB, wrote a sorted map, called another entity, and deleted and recreated entities. After each fault all entities were compared, and 35 request IDs were sent again. Nothing differed.

| fault | recovery, from the new view on |
|---|---|
| one worker killed, 194 epochs after a checkpoint | 13 ms on worker 0, with standbys |
| it returns, and partitions move | 11 ms |
| all workers killed, 36 epochs after a checkpoint | 78 ms |
| an upgrade that drops a field and adds one, and a kill 20 s later | no call took over 50 ms |
| all workers killed 28 s after a checkpoint, with the gap fixed at 30 s | 78 ms, of which 30 to 56 ms redid 703 epochs |

An export had every answered write. That load is light, so these times say nothing about a recovery at full load.

These were only read, and no hole was found:

- A snapshot patches the before-image that is kept beside each patch, so a checkpoint in flight needs no other base. Saving again adds whole values. A matching digest covers every byte of each changed row.
- Backups and purges ask for their own checkpoints, as an export does. Unsaved replies count towards the memory that asks for one. The alert's 60 s is twice the longest gap.
- In Rust, untagged, recursive, converted and partly skipped types are never packed, nor is a NaN or a huge `Integer`. A timer's arguments are always JSON. A result is packed only if its arguments were, and a gateway
  rewrites a client's arguments as canonical JSON, which cannot begin with the marker.

## What got worse

Five places in the manual still counted on a checkpoint within seconds, and were corrected. Two were real costs. The console's browser showed a write up to 30 s late, where it had taken half a second; it now asks for a checkpoint
as an export does. And accepting a replay can now change up to 30 s of replies.
