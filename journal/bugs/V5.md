# V5: Unread rejections locked a gateway for everyone

**How it showed.** A token that could call nothing sent ten batches of one line, each with an ID of 60 MiB, and read no response. Every
other client then got `retry`.

**Cause.** The rejections repeated the IDs, and used up the budget for unread replies. Many short rejections could do the same, and so could
four unfinished bodies with the budget for those.

**Fix.** No rejection repeats an ID of over 1 KiB. The Rust and Python clients reject a bad ID themselves, since they match replies by ID.
Once most of either budget is in use, a body or a response that has waited for its client for 2 s is given up.

**Test.** `a_rejection_repeats_no_long_id`, `unread_rejections_do_not_keep_other_clients_out` and
`bodies_that_never_end_do_not_keep_other_clients_out` in `crates/gateway/tests/http/unread.rs`.

**Cost.** An honest but slow client gets `retry`, or a closed connection, while a gateway is that full.

**A second fix.** A client that kept sending hundreds of megabytes got others `retry`, because a full budget refused whoever came next. Now a body is refused once its size and what its token holds come to four times what is free.
So the heaviest is refused first, and one token leaves a fifth of the room to the others. A batch's size counts against the backlog's bytes in the same way.
The tests are `a_heavy_client_leaves_room_for_smaller_requests_and_for_other_tokens` and `large_batches_leave_room_in_the_backlog_for_a_small_call`.
The budget for bodies has grown from 256 to 320 MiB, so that one token keeps what it had. A gateway takes three of the largest batches at once, where it took four.

**Limits.** Many small calls are an ordinary overload, which is shed by function and key, and not by token.

**Attacked.** An independent check tried to find, by reading the code, a way to hold one without sending on, and found none.
A second check reran the original case, which holds, and only read the new thresholds. The largest batch still fits an idle gateway, and a call that arrives in one piece is never refused for another's body.
