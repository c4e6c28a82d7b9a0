# V9: One token's unread rejections got other tokens refused

**How it showed.** A token that could call nothing kept sending batches of 10,000 junk lines, 20 KB each, and read no response. About 60% of the other tokens' calls got `retry`.

**Cause.** All tokens had one budget for unread replies, and whoever came next was refused. Unread responses were given up after 2 s (V5), but junk refilled the budget faster.

**Fix.** Each token has a share of that budget, by the rule that bodies already had: it is refused once it holds four times what is free. A batch is checked again while it is validated, since rejections are far larger than their lines.
Three more things went by the total, and now go by the token's share: large replies that become `retry`, the 2 s for slow readers, and the room in the backlog for lines that are not validated yet. Such lines no longer count as a sign of overload.

**Test.** `one_tokens_unread_rejections_leave_room_for_the_calls_and_large_replies_of_others` in `crates/gateway/tests/http/unread.rs`. In the original case, none of 131 calls now gets `retry`.

**Cost.** With a single token or none, requests get `retry` from 410 MiB of unread replies instead of 512. Single calls of different tokens no longer share a submission, and each hashes its token once more.

**Limits.** Clients with the same token share its fate, and so do all on a port without tokens. Junk still takes CPU time to reject.

**Attacked.** An independent check sent the junk with four tokens at once, and none of another token's 132 calls got `retry`. It also ran the ordinary loads that [V8](V8.md) lists.
