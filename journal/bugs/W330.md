# W330: a call that got `overloaded` ran

**Seen.** Two Python workers got 4,000 calls a second, over three times their capacity, while the log's process was stopped again and again for 60 to 400 ms. Each ID was sent once. Of 55,771 calls that got `overloaded`, 40 had committed.
The outcome was still `retry`, so a client that repeats its ID came to no harm. No release promised more.

**Cause.** We found two by reading, and did not trace which one that run met.

- A stalled append's calls are queued again, and the gateway may shed them from that queue. If the append then ended before the next sweep, the gateway took its own answer for that of the only copy.
- A preview whose record is late goes into the cut, and the record still runs when it reaches the log. A worker may shed one and run the other.

**Fix.** The gateway's own answer counts as a copy. The control log notes the last cut with a late preview, and calls that were sent before it get `unavailable`.

**Test.** `a_call_that_its_gateway_sheds_is_not_overloaded_if_its_stalled_append_then_ends` and `a_call_is_overloaded_only_if_no_copy_of_it_can_run`. Each fails without its part of the gateway's fix. With the fix, none of 187,588 such calls ran in three like runs. No test has a real cut with a late preview.
