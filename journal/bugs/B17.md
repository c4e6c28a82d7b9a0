# B17: a memory limit below 256 MiB was neither kept nor refused

**How it showed.** Two workers ran a sale, 300 MB of profiles and a kill. With limits of 192 and 128 MiB they stayed within them, but did not finish the loads. With 64 MiB they took 100.

**Cause.** A worker's code and buffers need memory before it holds any state. A limit below 512 MiB only got a warning.

**Fix.** A worker refuses to start if its limit is below 256 MiB, or below what the process already uses with its application loaded. That holds for a cgroup's limit too. `up` stops with the worker's message.

**Test.** `a_limit_that_a_worker_cannot_keep_is_refused`, in `examples/larkspur/tests/cluster/memory.rs`.
`a_worker_short_of_memory_refuses_new_calls_and_finds_old_replies_in_the_store` used a limit of 1 MiB to start a worker that is short of memory. It now uses 256 MiB and a library that makes the process report 200 MiB, and asserts the same.

**Cost.** A worker with very little state no longer runs in a container of under 256 MiB.

**Limits.** Between 256 and 512 MiB a worker still only warns, and may refuse calls.

**Attacked.** An independent check found the changed test as strict as before, and searched the documents, the Helm chart, the tests and the scripts for limits that are now refused.
Only `cargo xtask large beyond-memory` had one, since its default came to 114 MiB. That default is now at least 256.
