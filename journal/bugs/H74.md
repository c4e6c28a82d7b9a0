# H74: Over TLS, three readers of events blocked all calls of their client

**Found** by an independent check of clients and connectors.

**Seen.** Three threads each read a backlog, and made a call for each event. Calls hung for 30 s on a healthy cluster.

**Cause.** Another dependency turns on HTTP/2 in the HTTP library. All requests then shared one connection, whose window of 5 MiB three unread streams fill.

**Fix.** The client speaks HTTP/1.1 over TLS too, as it does without.

**Test.** `no_connection_is_shared_with_a_stream_of_events` checks what the handshake offers.

**Cost.** A TLS connection for each open request. They are kept and used again.
