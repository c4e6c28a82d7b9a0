# Checking every benchmark

A fast wrong answer is worth nothing, so every run is checked, up to a million calls a second and
over a hundred million in all. The check must not disturb what is being measured.

## No search

Deciding from replies alone whether a history is serializable is NP-complete in general. Our replies
carry their `position`, so the cluster names the serial order and we only have to confirm it: one
pass through a model of Larkspur, comparing every result and abort code. The model was written from
the specification, and the crate depends on no other in the project.

Real-time order takes one number. Going up through the positions, keep the latest first-send time so
far; a request that was answered before that time is out of order. Times come from a monotonic
clock, read before the send and after the reply, so a false alarm is impossible. A run spread over
machines keeps one such number for each, and allows for clock skew only between them.

"No seat sold twice", "money is conserved" and "a ticket for every charge" follow from a matching
replay, if the model is right. They are also tallied from the replies, against the model's final
state, in case the model and the application share a mistake.

## When to check

We considered two ways, and built only the second.

- **While the run goes on.** Once every call sent before some time has been answered, all positions
  up to the highest seen by then are known, and can be replayed and dropped. That needs no disk. But
  it takes a core from the cluster, one call stuck in retries stops it, refusals held back until the
  end stop it for good, and several machines would need a second mechanism anyway.
- **Afterwards, from sorted blocks.** Records are sorted 16,384 at a time and packed with varints.
  The blocks stay in memory up to 4 GB, which covers a minute of the main job, and spill beyond
  that. Replies come nearly in position order, so the merge has few blocks open. The same blocks,
  written to a file, are what `bench check` merges from several machines.

The latencies are computed from the same records in the same pass, so there is no second set of
books, and no histograms to merge between machines.

Duplicates can carry positions from long ago. One in each block would make all blocks overlap, so
they get blocks of their own.

## What it costs

Measured against a stub that answers `all-buy` after 20 ms, on a 32-core machine that was busy with
other work (load average 57 to 92), so the times are pessimistic.

| | |
|---|---|
| 1,000,000 calls a second for 10 s, 3 sending threads | p99 47.8 ms, of which the stub's is 20; lag p99 6.5 ms |
| the same for 60 s, spilling to disk, at load average 90 | 984,000 a second; lag p99 262 ms |
| CPU to send and record one call, set-up included | about 1.3 µs |
| history of that 60 s run, 129M requests with the set-up | 5.1 GB, 39 bytes each |
| checking it from a file | 31 s on two threads, 1.6 GB of memory |

We expected to need a hand-written parser for replies. `serde_json` with borrowed fields is within
that 1.3 µs, so only requests are written by hand.

Memory in the check is the model's, 20 bytes a seat and 16 a wallet, and a bit for each request.

Our first limit of 4,096 HTTP requests in flight was for each thread. With unbatched calls on six
threads, 261,000 of a million calls lost a connection. With 8,192 for the whole process, none did.

## How we know that it catches anything

The tests run `bench` against a stand-in server with a Larkspur of its own, which makes one mistake,
once: it sells a seat twice, loses a credit or a ticket, keeps an aborted write, repeats a position,
runs a duplicate again, and ten more. Each must be reported under the right name.

## What it cannot see

- Wrong state that nobody reads. Closing reads cover every promoter, and by default up to 200,000
  each of the wallets, seats and tickets, so in a large run one lost ticket may go unseen.
- Anything after a call that was never answered, since it may or may not have taken effect. That
  fails the run by itself.
- A real-time violation between two machines that is smaller than the allowance for skew.
