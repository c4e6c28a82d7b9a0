# K23: one token could stall the calls of others, or get them refused

**Found** in the security guide, which admitted it.

**Seen** on one worker with two named tokens.

| the first token | the second, before | after |
|---|---|---|
| floods `wallet.deposit` | 88 of 890 calls of that function got `overloaded` | none of 870 |
| opens connections to a gateway that takes 512 | no answer in 7 s | all 450 calls committed |
| opens readers of events | 503 in all 50 tries | 200 in all 30 |

**Cause.** Only bytes had a share for each token. The backlog, the readers and the connections went to whoever came first. Overload control knew functions and entities, but not who called them.

**Fix.** Whatever a gateway's clients share now has a share for each token, by the dynamic threshold that bodies already had. Where the documents gave a limit, one token alone still gets that, and the total is a quarter more.

- A ticket carries its token's number, and each token has flows of its own: in the queue for the log, at the shards' readers, and in the throttle. A worker's queue of reads takes turns by the same bits.
- A connection beyond its token's share is served, but gives up its place on a full port.
- A connection that shows a second token is a proxy's. Its requests count against their own tokens, and one without room gets `retry` instead of closing the connection.

A rule at the gateway alone was not built, since a bystander at another gateway cannot know of the flood. The first version judged a token's rate at each shard's reader, and shed 1,060 calls of batches of 400.
That is the mistake in [the mix](../overload-mix.md#large-batches-beside-a-flood) again, so the rates now come from the whole cluster.

A review found four things that tokens still shared.

| shared | now |
|---|---|
| The workers' time budgets, with their backlogs, overdrafts and rests. One token's flood of 2 ms calls got another's call of that function or entity shed. | Each token has its own. In a step, the second gets half of the budget, the third a third, and so on. A whole budget for each would let a step grow with the number of tokens. |
| One queue for all lookups at a shard's reader. | One for each token. None is shed. |
| A worker's 65,536 places for requests whose IDs it looks up in the store. | The dynamic threshold. |
| The number was 16 bits of the token's hash, so one pair in 65,536 was taken for one token. | A gateway gives each token in its file the first free number from there. |

**Test.** `crates/engine/tests/clients.rs`, `one_tokens_lookup_passes_the_queue_of_anothers`, `one_clients_lookups_leave_room_for_anothers`, `tokens_whose_hashes_begin_alike_get_different_numbers`, `in_flight/tests/tokens.rs` and `tests/http/tokens.rs` in the gateway, `one_tokens_connections_leave_places_for_those_of_another`, `a_token_without_room_closes_no_connection_that_it_shares_with_others` and `one_clients_reads_neither_fill_the_queue_nor_all_go_before_anothers`.

**Cost.** A call with a token takes about five more bytes in the log. With several tokens, the backlog can take 64 MiB more. Workers' steps have one more field, each visit takes two more bytes, and a call with a token nine. No stored format changes.

**Still open.**

- Request IDs are one namespace, so that a call which is retried with a new token runs once. A token without `--id-prefix` can therefore use an ID that it knows or guesses another will use.
  The cluster cannot tell that from a retry under a new token, and a namespace for each token would run such a retry twice.
  A namespace for each token's name would too, since a token is replaced by adding one with another name. To run a call whose ID another token has used for *different* contents would pay twice if a retry under a new token differs at all, which `id_reused` is there to stop.
  A prefix by default would refuse the IDs of every program that follows the guide. `test_a_token_cannot_use_up_anothers_id` is expected to fail.

**Limits.**

- An epoch is as long as its slowest run, for all tokens ([K42](K42.md)). Timers and jobs count as no token's.
- A response that a proxy leaves unread for 30 s still closes the proxy's connection.
