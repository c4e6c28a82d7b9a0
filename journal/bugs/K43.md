# K43: a late checkpoint makes the next one larger

**Found** in [the bulk load of a whole sale](../whole-sale.md#loading).

**Seen.** Parts grew to 330 MB for each worker, and the store collapsed four times.

**Cause.** A checkpoint holds all that ran while the one before it was stored. Copies of late uploads, tests and evictions then added load, and each new view began the checkpoint again.

**Fix.** Copies and tests [have a budget](../busy-store.md). A lone late worker is evicted only if a peer has passed a test of its size and [a survey](../partly-slow-store.md#the-survey).

**Test.** `a_single_slow_part_evicts_nobody`.

On one machine, four workers wrote 9 MB in 6 s to a store that took 300 kB a second. Their checkpoints took 3, 26 and 10 s, and nobody was evicted. We did not repeat the load on separate machines.

## Slow transfers

**Seen.** A request was given up after 10 s plus its time at 400 kB a second, or after a minute on a worker. It then began again from its first byte. So a slower part was never stored. The same held for downloads, and for a backup whose 32 copies shared a slow link.

**Fix.** Every limit in `failover.rs` now counts from the transfer's last step of 64 KiB. A connection that advances gets a rival only if a sample is far quicker.
The last megabytes of an upload lie in the sockets' buffers, where no step shows. They get their time at 10 kB a second, for as long as the store answers pings. One copy at a time is sent beside such an upload, so a connection that hangs is replaced as soon as before.

| option | verdict |
|---|---|
| Smaller parts | They would stop commits on [a partly slow store](K32.md). |
| Timeouts that grow | They would wait for minutes on a connection that an outage has left hanging. |
| Multipart uploads | An unfinished one keeps users' data where neither clean-up nor a purge looks. |
| An HTTP client of our own, whose body reports its progress | It would have to repeat the library's settings for proxies and TLS. |
| **Look at which of the body's buffers the connection holds** | Chosen (`advance.rs`). It depends on how `hyper` queues buffers, so a test checks that on real sockets. |

**Test.** `a_transfer_that_keeps_advancing_is_not_begun_again`, `an_upload_gets_time_to_leave_the_buffers_while_the_store_answers`, `a_connection_that_hangs_or_crawls_is_still_replaced` and `transfers_show_their_steps_before_they_end`.
On real processes, a backup of 3 MB to an S3 that took 50 kB a second on each connection used to fail after five attempts. It now took 66 s, with three copies sent beside it in turn. Its restore took 62 s, with one download.

**Still open.** If a store answers pings but takes no upload, a large one fails after up to 13 minutes, where it took one to three. A backup says so that much later.
`a_store_that_takes_no_upload_at_all_is_soon_reported` is expected to fail. [One fix](B55.md) was worse, and was undone.

**Limits.** A part is bounded only by its worker's limit on unsaved writes. Input that comes faster than the store takes it must wait.
