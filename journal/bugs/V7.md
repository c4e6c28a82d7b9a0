# V7: A revoked token kept all places for readers of events

**How it showed.** A token opened 512 streams on one HTTP/2 connection, read none, and was revoked. Nobody else could read events for as
long as that connection asked for `/healthz` now and then.

**Cause.** A stream checks its token when it is asked for its next bytes, and a stream that is not read is never asked. Only the whole
connection had a deadline.

**Fix.** Each response has a deadline of its own (see V1). An unread heartbeat closes the connection after 30 s.

**Test.** `a_stream_of_events_that_nobody_reads_gives_up_its_place` in `crates/gateway/tests/http/unread.rs`.

**Cost.** As for V1.

**Attacked.** An independent check tried readers of 1 to 64 KiB a second. The deadline cut off some healthy ones, which is mended (see V1).
