# How long the tests take

**Problem.** `cargo xtask test` took about 50 minutes from a fresh clone on 32 cores, although most of its tests wait. A failure in one phase hid those of the later ones.

| part | time | why |
|---|--:|---|
| The first phase, with lints and builds | 1,697 s | It ended with its longest job. |
| in it, Python | 1,290 s | `pip install`, pytest in one process, and then Larkspur's cluster tests, built again because they read their program's name at compile time. |
| in it, the engine's `serializable` | 610 s | Each test takes its seeds one after another. |
| in it, the packages | 420 s | Its builds also kept other jobs waiting for cargo's lock, only to learn that they had nothing to build. |
| The slow tests: Kafka, Ceph, Larkspur, the simulator | 411, 300, 220 and 165 s | One program at a time, with four tests at once, and nothing beside them. |

| option | result |
|---|---|
| cargo-nextest | Not tried. It would schedule only the Rust tests, and the longest job was Python's. |
| One budget of cores, with a weight for each job | Not built. A build or a simulation takes as many cores as it finds, so its weight is either everything or untrue. |
| More jobs at once, as they were | Not tried. A program started 32 clusters at once, and there are ports for 50. |
| **Three pools: tests with deadlines, jobs that run cargo, and tests that compute** | Chosen. The kernel gives the last two what the first leaves. |

Each slow test is a job, so no slot idles at the end of a program. Five run at once on 32 cores, instead of four, and a program runs 8 quick tests at once, instead of 32.
No test's own limits changed. Kafka's tests come last, because its brokers fail over after one second.

**Result.** Python's jobs took 430 s together, at a load average of about 100 from other work, and with the libraries already built. Of that, pytest in eight processes took 389 s, and ends with its longest file.
Larkspur's cluster tests ran beside it, in 216 s.

**Ports.** Python's tests took a random free port, but a dead node's port is free too. Each process now holds a block of its own.
The Rust tests' leases would not do: they pass from cluster to cluster, and a folder that is opened again looks for its nodes at their old addresses.

**Installing from git.** The packages' job now makes its wheel from a git URL, which compiles our crates again, in 11 minutes of CPU time, but not the libraries. The Rust project from git is built without its server.
npm 11 ignored `#path:` in a git URL, so the root has a `package.json`. The pip of Python 3.11 refuses `NAME @ git+file:///...`, so the guide gives the bare URL.
Stripped, the release library takes 55.8 MB, and the Python files 0.9 MB, where the package took 233 MB. With symbols but no line tables, the library takes 73.8 MB. No feature was dropped.

## Tests that need a quiet machine

In the first whole run, other work kept the machine's load average over 100, and `a_worker_that_no_gateway_reaches_still_answers` saw two views where it allows none.
Two trials with logs showed a relief each time: one worker of three lost more time than the others, and its CPU probe agreed. The tests in `zones` can wait in vain for all their workers for the same reason.
Slow tests used to run with no builds beside them. The `chaos` and `zones` tests now do so again, last. The tests themselves are unchanged.
A machine that is crowded for everyone [now relieves nobody](relief.md#weighing-a-relief-against-its-cost). The `zones` tests call each worker a machine, so they can still see a relief.
