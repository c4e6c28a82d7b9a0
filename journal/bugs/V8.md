# V8: A stranger could fill a gateway's memory with HTTP/2 streams

**How it showed.** With TLS and tokens on, 6.5 MB of HTTP/2 requests without a token took a gateway to 2.5 GB. Unfinished bodies, unread responses and compressed headers each did it, and so did a token that could call nothing. Workers' metrics ports share the code.

**Cause.** A stranger's bytes were counted as they came over the wire. But a dozen bytes open a stream that takes kilobytes, one more byte repeats a header, and each connection may have 1,024 streams. Those were in no budget.

**Fix.** Each request is charged for its memory until its response is written and its body is gone (`http/open_requests.rs`). So is the most streams that its connection has had, since HTTP/2's tables never shrink. That includes streams which hyper refuses by itself. Trailers count as 64 KiB, whatever their size.
Strangers use their 32 MiB for this. Tokens share 512 MiB, of which one gets four fifths. A connection without room is closed, which replaces the rule for a stranger's unread responses from V1.
A connection's streams now run in its own task (`http/streams.rs`). As tasks of their own they kept its tables after it was closed, and 2,500 such connections still took 1.3 GB on a busy gateway. The first version of this leaked the streams of a closed connection, which `a_stream_that_never_ran_ends_with_its_connection` now checks.

**Test.** `open_streams_and_their_headers_take_only_their_clients_share` in `crates/gateway/tests/http/unread.rs`, and `trailers_are_charged_until_their_requests_end`. A gateway now grows by about 230 MiB under 2,500 such connections, and by 460 MiB if they have a token.

**Cost.** One token has about 58,000 open streams at a gateway. Beyond that a connection is closed, which means `retry` for its calls. Each request costs one more allocation and a few locks.
While strangers use up their budget, one who sends over four requests at once is cut off, as a browser that loads the console may.

**Limits.** What one connection holds outside its requests is bounded only by the number of connections: its buffers, one unfinished set of headers, and 40 KiB of requests.
A connection counts against the first token that it has shown. So behind a proxy that mixes tokens on its HTTP/2 connections, one token's open requests can get the calls of others `retry`.

**Attacked.** Its author tried 500 to 2,500 connections with unfinished calls and batches, trailers, resets, and malformed, oversized and `CONNECT` requests.
An independent check sent trailers after the responses had begun. They were not charged, and 100 connections with a token that could call nothing added 2.1 GB. Now they add about 540 MiB.
Under six hostile tokens, or 1,000 unfinished sets of headers, another token's calls all committed. One connection carried 800 calls at once for six tokens, with large batches, idle event streams, resets, wrong tokens and health probes. Each kind took about as long as before the fix.
120,000 abandoned streams left the budget free. The benchmark's checks passed over HTTP/2 and with batches, with and without tokens.
A second check sent trailers with their headers and later, padded, in two frames, with 470 names, and between resets, on 80 connections whose responses were never read. A gateway grew by 190 to 700 MiB, and by 700 MiB with 400 connections. So the bound holds, though above the budget. A call on another connection committed after each attack.
