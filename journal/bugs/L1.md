# L1: Forked processes made the same request IDs

**How it showed.** A Python program made a client once, and then forked. Each child made a client of its own and deposited 100. Four
deposits were confirmed, and the balance was 100.

**Cause.** IDs came from the thread's random generator, whose state a fork copies. The TypeScript client counted up from a random prefix,
which a process restored from a snapshot would repeat. A Rust client that was used after a fork shared its parent's sockets, and a forked
Python process could hang when it freed a client.

**Fix.** Each ID takes 128 fresh bits from the system, in all three clients and in the gateway. A Rust client refuses to work in another
process, as the Python client already did. A forked Python process leaves an inherited client's threads and sockets alone.

**Test.** `crates/client/tests/fork.rs`, `python/tests/test_client_processes.py` and `clients/typescript/test/scripted.test.ts`. The
gateway's own IDs have `made_ids_are_random_in_every_digit`, but no test across a fork, since nothing forks a gateway.

**Cost.** Two system calls for each call of the Rust or Python client, and one for each call that reaches a gateway without an ID.

**Attacked.** An independent check tried to find another source of repeated IDs, by reading the Rust client and the gateway. It found none. The gateway's IDs still have no test of their own.
