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

**Still open.** A stranger can still take all 20,000 connections, each with up to 400 KB of unfinished headers for a minute, as the page on
security says.
