# Work that outlives its future

In [L32](bugs/L32.md), a future held a lock while a thread changed a file. Dropping the future freed the lock, and the thread went on.
We looked for the same mistake in `log`, `snapshot`, `node` and `gateway`.

A `select!` or a timeout stops a future only at an `await`. So a file can change afterwards only through work that was handed to a thread. We listed every such place, and assumed that its future can be dropped.

## Work on other threads

| place | what it does | if nobody waits |
|---|---|---|
| `log`: `topics/files.rs`, opening | repairs a topic | L32. The thread now owns the topic's lock. |
| `topics/gaps.rs` | saves `given-up` | The thread owns the topic's lock. |
| `replica/journal.rs`, `delete_purged` | deletes segments by name, slowly | **It did not own the folder's lock.** A replica that rebuilt meanwhile could lose a new segment of the same name. It does now. |
| `writer.rs`, `retire` | deletes segments by name | **The same,** for one `unlink`. |
| `replica/archive.rs`, `save` | replaces the summary | It owned the folder's lock, but **two saves could share a draft** while a replica stopped. The thread now owns a lock. |
| `replica/joining.rs` | deletes damaged files | It owns the folder's lock. |
| `server.rs` | opens the folder | It takes that lock itself. |
| the writers' threads | append, trim and erase | One thread for each stream does its jobs in order, and owns the folder's lock. An erasure lists its files anew. |
| `writer.rs`, `journal.rs`, `topics/files.rs`, `scrub.rs`, `room.rs` | read | Nothing changes. |
| `kafka/`: `admin`, `brokers`, `deletion`, `topics`, `mod`, `earlier_drops`, `publisher` | ask brokers, or start a producer | No file. A producer whose publication is dropped is not used again. |
| `snapshot`: `backend/folder.rs` | lists and removes objects | It holds no lock. The store's rules already allow for a late request. |
| `backend/mod.rs` | encodes and decodes | A task of its own holds the turn. |
| `node`: `relay/mod.rs` | saves a cursor | It is dropped only when the command ends, so no second save follows. |
| `upgrade.rs` | asks `up` to relaunch | Nothing follows it in that process. |
| `export/mod.rs`, `health/mod.rs`, `worker/logs.rs`, `worker/storage/mod.rs` | encode, probe, connect, free memory | No file. |
| `gateway`: `console/browser.rs` | encodes | No file. |

## `select!` and timeouts

These were judged by what each waits for, not by tracing every future beneath it.

| kind | where | why it is safe |
|---|---|---|
| It waits for a channel, a watch, a timer or the next frame. | the loops of `dispatch`, `reads`, `events/reader`, `saver`, `sender`, `feed`, `import`, `webhook`, `health`, `appender`, `network`, `requests` | Dropping those loses nothing. |
| It bounds a dial or an exchange. | `links`, `previews`, `reads/link`, `http`, `listener`, `feeds`, `gateways`, `reply_relay`, `connector`, `wire`, `peers`, `catch_up`, `topics/client` | The connection goes with it, so no half message is followed by another. |
| It bounds a request to the log or the store. | `events`, `suspects`, `remote`, `lease`, `topics`, `purge`, `upgrade`, `restore`, `confirm_time`, `moving`, `failover`, `kafka` | The outcome counts as unknown, as after a crash. |
| It ends a process or a replica's run. | `coordinator`, `runner`, `relay`, `duties` | A replica opens again only once its folder's lock is free. |

The three new cases were found by reading, and none was reproduced on a running cluster.
