# V1: A stranger could fill a gateway's memory

**How it showed.** Forty HTTP/2 connections without a token sent lookups with long IDs, and did not read the responses. The gateway held 1.2
GiB for minutes.

**Cause.** The 401 repeated the ID, escaped to six times its length. A response had no deadline of its own, and nothing limited how many
could be unread.

**Fix.** No rejection repeats an ID of over 1 KiB. Each response is followed until its last byte is written (`http/delivery.rs`), and one
whose client takes less than 16 KiB in 30 s closes its connection. A port counts its unread responses. Beyond 16,384, a client gets 2 s, and
a stranger who has over four unread is cut off at the next request. A stranger's HTTP/2 body is not read.

**Test.** `crates/gateway/tests/http/unread.rs`.

**Cost.** One overdue response closes all the streams of its HTTP/2 connection, which means `retry` for their calls. A reader of events that
pauses for 30 s must connect again, which our clients do by themselves. Each connection wakes once a second, and each response costs one
more allocation.

**A second fix.** Connections that have shown no token share 32 MiB for long headers, and on a full port they are closed after 2 s. The tests are in `http/strangers.rs`.
While that budget is used up, a first request with over 8 KiB of headers has to wait.

**Still open.** A flood of new connections can still delay others, since a gateway cannot tell a stranger from a client before the first request. It sees a client read only when the client's system
makes room, so a reader of a backlog that takes 4 KiB a second or less may be cut off, and must go on from its cursor.
`testing/known-bugs/very-slow-reader-is-cut-off.py` shows the case of the reader. `flood-of-connections-delays-a-client.py` shows the flood, at a gateway with room for 256 connections: a call waited 21 s behind 1,500 silent ones.

**Attacked.** An independent check tried 2,000 connections with 350 KB of unfinished headers each, which took 1.1 GiB, and now take 230 MiB. It also found that the deadline cut off healthy readers: Linux reports
progress only after over a megabyte, so one that read 32 KiB a second lost its stream. Sockets now queue only 16 KiB of unsent bytes (`a_slow_reader_that_keeps_reading_is_not_cut_off`), and one that reads 8 KiB a second
gets all of it. That costs more writes for a large response to a slow client.
