# V5: Unread rejections locked a gateway for everyone

**How it showed.** A token that could call nothing sent ten batches of one line, each with an ID of 60 MiB, and read no response. Every
other client then got `retry`.

**Cause.** The rejections repeated the IDs, and used up the budget for unread replies. Many short rejections could do the same, and so could
four unfinished bodies with the budget for those.

**Fix.** No rejection repeats an ID of over 1 KiB. The Rust and Python clients reject a bad ID themselves, since they match replies by ID.
Once three quarters of either budget are in use, a body or a response that has waited for its client for 2 s is given up.

**Test.** `a_rejection_repeats_no_long_id`, `unread_rejections_do_not_keep_other_clients_out` and
`bodies_that_never_end_do_not_keep_other_clients_out` in `crates/gateway/tests/http/unread.rs`.

**Cost.** An honest but slow client gets `retry`, or a closed connection, while a gateway is that full.

**Still open.** A client with a token can get others `retry` for as long as it keeps sending hundreds of megabytes every few seconds. That is an overload, which ends when the client stops or
its token is revoked. Memory stays bounded, and tokens are not promised shares of their own.
`testing/known-bugs/large-requests-crowd-out-others.py` shows it.

**Attacked.** An independent check tried to find, by reading the code, a way to hold one without sending on, and found none.
