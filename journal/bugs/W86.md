# W86: a purged event was served from its repeat

**Found** by an independent check of the log.

**Seen.** A worker was killed under load, so its last events were published twice. `purge --events` got the cursor of a first copy, and succeeded. A new reader then got up to ten of the purged events.

**Cause.** The fence of [W59](W59.md) is at the topic's ends. Repeats between the cursor and those ends were neither dropped nor skipped.

**Fix.** `purge` waits until the topic has all events so far, and looks for repeats of those that it would drop. If one lies after the cursor, it drops nothing and asks for a later cursor.
Otherwise one change drops the events and puts the fence where the search ended. Only kept events that are no newer than the newest dropped one can be repeats, so the search needs little memory.

Two other ways were weighed. An earlier fence would lose events, since first copies from other workers lie among the repeats. A list of offsets for gateways to skip would leave the bytes on disk, so the purge would have to fail anyway.

**Test.** `a_purge_refuses_a_cursor_between_two_copies_of_an_event` in `testing/apps/editions`.

**Cost.** Unless the cursor is at the topic's end, `purge` reads the whole topic, and the dropped part up to twice. A full log is freed 5 s later.

**On a full log,** waiting events are taken only after a drop. If one of those repeated a dropped event, `purge` failed afterwards, and a second run with the same cursor did not notice.
The first step now drops only the events that are older than its fence, and the rest waits for a second search. A repeat of the former is hidden, and [fails every purge](W59.md) until it is dropped.
This case was found by reading, and has no test of its own.

**Limits.** The search ends at a damaged record, so that a purge can still drop one. Retention counts each copy's age by itself.
