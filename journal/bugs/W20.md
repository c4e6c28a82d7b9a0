# W20: Over HTTP/1.0 a broken stream looked complete

**How it showed.** A `follow=false` stream whose log was stopped ended after a part of its events, just as a complete one ends.

**Cause.** HTTP/1.0 ends a response of unknown length by closing the connection, which a failure or a crash also does.

**Fix.** The gateway refuses `follow=false` over HTTP/1.0 with `bad_request`, and says what to use.

**Test.** `a_stream_that_ends_is_refused_where_a_broken_one_would_look_the_same` in `crates/gateway/tests/http/events.rs`.

**Cost.** A proxy in front of a gateway must speak HTTP/1.1 or later for such streams.

**Attacked.** An independent check tried to find another way for a stream to end quietly, by reading the code only, and found none.
