# A check of the gateway's fast paths, and S3's `SlowDown`

## The fast paths

An independent check tried to break [the scanner and its neighbours](gateway-cost.md). It found no difference from the code before.

| What was compared | How | Result |
|---|---|---|
| The canonical form, with that of cd38d0cb | 1.98 million generated objects, a third of them damaged: escapes, half surrogates, duplicate and shuffled members, `-0`, `1.0`, `1e2`, 400 digits, whitespace, depth | The same bytes for the 1.12 million valid ones, and the same error at the same byte for the rest |
| A batch's line, with the earlier parser | As many lines, also with invalid UTF-8. The scanner took 496,000. | The same fields or the same message |
| The generator's reading of a reply, with `serde_json`'s | As many replies. The scanner took 227,000. | The same |
| Stored IDs | cd38d0cb answered 238 calls and stored 224. The new build opened its folder, and got each again in two spellings, and then with another amount. | The same replies, and then `id_reused` for all 224 |
| Replies and their calls | 9,000 deposits of distinct amounts, with every seventh line invalid | All matched |
| gzip: whole, cut short, 40 MiB, or 200 MiB when unpacked | | Status 415. Nothing is unpacked. |

A body of one byte of gzip, or UTF-16 without a mark, still gets a rejection that does not name the encoding.
The generator's workload and schedule are untouched; that was only read.

## Two changed tests

- `a_cluster_is_copied_over_an_earlier_copy_of_itself` allows five `Unavailable` errors while it fills the log. They come before its fault, and its checks use the bounds that it reads afterwards,
  so it is as strict. The product treats that error in the same way: a gateway appends again, and a worker trims again later.
- Three tests of the log write random bytes since writers compress. With a repeated byte they would fill no buffer and no disk, so this keeps them as strict. Their limits are unchanged.

## `SlowDown`

Four workers with eight calls a second sent 13 requests a second to a mock of S3, and 109 once it answered `SlowDown` to all. Each task of a worker retried by itself, after a fixed pause.

- *A growing pause in each task* leaves the rate proportional to the number of tasks, and each command would need its own.
- *Failing requests at once during a pause* would fail a listing or a checkpoint that needs several, and would look like a broken store.
- **One gap for each process and gateway**, below all callers, was built. It gave 12 a second before and 4 during the refusals, in one run.

A refusal doubles the gap, from 25 ms to 2 s. We first meant a success to halve it. But in a long queue a request may get its turn just before its timeout, and then no success is ever heard.
So sending halves the gap, and a refusal undoes that. The price is up to 4 s until full speed after a long spell of status 503.

## Files

A byte order mark hid the first line of a credentials file, became part of a webhook's secret, and hid a certificate. One function now reads such files, and names UTF-16.
With a credentials file, only the region is taken from the environment. An endpoint or a session token there may belong to other keys, such as a backup's.
