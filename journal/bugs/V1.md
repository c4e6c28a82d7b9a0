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

**A second fix.** Connections that have shown no token share 32 MiB for long headers. The tests are in `http/strangers.rs`.
While that budget is used up, a first request with over 8 KiB of headers has to wait.

**A third fix.** A call waited 21 s behind 1,500 silent connections, at a gateway with room for 256, because a full port stopped accepting and cleared itself only every 3 s. Now each further connection replaces the oldest one that has shown no token,
once that has had 250 ms, also in its TLS handshake. A reader of 1 KiB a second was cut off, because its system reports progress only every 128 KiB. Now up to 16 connections at once get 135 s instead of 30, if the response has begun to move.
The tests are `a_flood_of_silent_connections_does_not_keep_a_client_waiting` and `a_few_very_slow_readers_get_more_time_but_not_for_ever`.
On a full port, a client whose handshake and first request take over 250 ms may be closed, which means `retry`. Sixteen readers that have stopped may keep their places for 105 s longer.

**Limits.** Until its system makes room, a slow reader sends the same packets as one that has stopped. So every deadline cuts off some reader, and without one a stopped reader would keep its place for ever. One that is cut off loses nothing, and goes on from its cursor.
A flood is cleared at four times the port's size each second, which is 80,000 connections by default.

**Attacked.** An independent check tried 2,000 connections with 350 KB of unfinished headers each, which took 1.1 GiB, and now take 230 MiB. It also found that the deadline cut off healthy readers: Linux reports
progress only after over a megabyte, so one that read 32 KiB a second lost its stream. Sockets now queue only 16 KiB of unsent bytes (`a_slow_reader_that_keeps_reading_is_not_cut_off`), and one that reads 8 KiB a second
gets all of it. That costs more writes for a large response to a slow client.
A second check ran a port that was full of clients but for two places, with eight newcomers that each needed 0.5 s, as for a distant TLS handshake. They displaced each other, and 2 requests were served in 15 s instead of 66.
Now strangers get 2 s while they hold under a tenth of the places (`a_slow_newcomer_among_many_clients_gets_time_for_its_handshake`). A flood on such a port is cleared that much more slowly.
