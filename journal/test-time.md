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

Later the programs of the log, the gateway and the containment tests joined them, and Kafka's conformance test too. Each such job takes two slots, so two run at once on 32 cores.
`other_calls_commit_while_hundreds_hang` shows why: at a load average of 540, a call waited for 41 s where 30 s are allowed.

Two tests in `zones` need a relief before their fault, and stop a worker for two thirds of the time to get one. That failed in two ways. While the other workers lost a fifth of their time too,
no relief was due. And a third of a CPU is exactly the threshold of an eviction: once that came first, after 27 s, so no standbys had been loaded and the failover waited for the store.
Their set-up now waits for a planned move, and slows the worker again after an eviction.
A first version went on without a relief if the machine was busy. An independent check called that weaker, so a relief is required again, and these tests need a quiet machine.

## Two tests that failed once

**The idle runner did not answer its probe.** The first guess was that it started late, or gave up on its gateway. But a runner without actions is ready as soon as it listens.
The test starts each container twice with one IP address, and each got a random hardware address. The test's neighbour cache kept the first, and an idle runner sends nothing that would correct it.
It mostly passed because a bridge takes the lowest hardware address of its ports, and a change of that empties the cache. With the bridge's address fixed, it failed twice in two runs, with the stale entry in the cache.
Hardware addresses now follow from the IP addresses.

**Kafka's conformance test.** Its message was lost. In a loop at load averages of 135 to 350 it failed three times, each time in a trim that timed out.
A trim had one attempt of a second, although it waits for all three brokers, while an append or a query of bounds has five seconds. Trims and queries of an event topic's settings are now repeated for five seconds too.
A wrong guess was that a new topic's metadata had not reached every broker. `connect` straight after `create_topics` was right in 24 of 24 rounds, half of them with brokers frozen for 1.5 s at a time,
and the first appends to 40 new logs took at most 0.7 s. An append can still be overdue: three were, at a load average of 450, while other clients created topics on the same brokers as fast as they could.

## A sale that ended before its crash

The tests in `sale` crashed the cluster during a sale of 6 s, and then wanted a commit of a call that was first sent after the crash. With calls of 2.6 s on a crowded machine, the crash once came after the last call had been sent.
The sale now goes on for at least a second after the crash, up to 24 s in all. Its checks are the same.

## A producer that outran its topic

The test of `feed` deletes a topic, creates it again and publishes at once. Its own producer failed there once, and the test did not print the error. Kafka confirms such a change before each broker has applied it, which is our guess at the cause.
The test now waits for all brokers after each change, and shows the error of a failed delivery. An independent check saw that the feeder would then always notice the gap between the topics, so it is frozen meanwhile.
That left no running feeder to meet a new topic. Two now run on while it is made again, once without a wait between the topics and once with one.

## What a failure leaves

Several tests failed once, and only the last 15 lines of each log were printed before their folders went. The logs are now copied first, and their last warnings are printed too.
CI once refused a change for a planted bug that no longer applied, near the end of its run. That check, formatting and links now also run before the build. They stop nothing, so that they hide no other failure.

CI then refused a change for the tests of `examples/payments`, and kept only the last 130 lines of its output. Those were the table of jobs, so nothing said which test had failed.
The error that ends a run now repeats each failed job's last lines.

## Go's builds beside the first tests

That job had begun 5 s into the run, and had passed in four runs of a checkout that was in use. One difference is `xtask deploy`. On a fresh machine it first built Helm, Jaeger and an S3 store with Go,
on all cores and at the priority of the tests with deadlines, which is just what the pools are meant to prevent. It took 173 s there, and 105 s with the programs at hand.
They are now installed beside the build of the tests, as Kafka and Ceph are. The build's files are also written to the disk before the first test starts; we did not measure whether that had delayed a test.
No test changed for this.

## Gigabytes of copied programs

`up` copies its program into the cluster's folder, and syncs it. With line tables, a debug build of `larkspur` had 375 MB, and the first minute of a run starts some 24 clusters at a time.
Other clusters' logs wait for the same disk, and [slow syncs failed several tests](bugs/U13.md). Debug builds now have no line tables, and that program has 66 MB. Backtraces keep their functions' names.

## A needless election over TLS

`conforms_over_tls_and_sasl_and_says_why_it_is_refused` failed in one of two full runs, with "the stream has a new leader", at a load average of about 25.
Kafka's files show that five partitions got a new leader within 2 s of the first append, though the old one was storing records.
With four copies at once it then failed 3 of 12 runs, also with "an append is overdue". `replace_unreachable` called those elections, after its TLS handshakes had timed out for 3 s.

Two guesses were wrong. The probes' timeout was not too short: with 3 s instead of 1 s, 4 of 12 runs failed. Nor was it a storm of new clients, since a failing run made 17 and a passing one 19.

The brokers' network threads were asleep in `poll`, and `jstack` showed where. For each SASL connection, Kafka's `SaslServerAuthenticator` looks up the name of the broker's own address, on that thread.
The tests give brokers random addresses such as 127.14.3.2, which `/etc/hosts` lacks, so each lookup went to the machine's name server. While it waited, the broker served none of that thread's connections. The node was right to call it unreachable.

The tests' brokers now take names from `/etc/hosts` only. The test's checks, limits and workload are the same. These are runs of its first checks, where all the failures were, four at a time:

| | load average | runs | with an election | failed |
|---|---|---|---|---|
| with the name server | 39 to 105 | 16 | 5 | 1 |
| without | 97 to 165 | 24 | 0 | 0 |

## From half an hour to twenty minutes

**Problem.** CI took 31 to 33 minutes on 32 cores, in three phases of which two mostly waited. Nothing printed a job's CPU time, so we added that first.
With [one log](one-log.md), the jobs take about 20,000 s of CPU time, and the build about 4,000. So 32 cores cannot take less than 12.5 minutes, and the rest is packing.

| change | why |
|---|---|
| Clippy, `product` and `packages` build in folders of their own, from the start. | They took turns at cargo's lock after the build, although they share little with it. `packages` alone takes 3,300 s of CPU time, mostly one crate after another. |
| The quiet tests of the log, the gateway and containment run from the start, two at a time, and the other tests with deadlines keep off ten cores. | They waited until every other job had ended. |
| The other tests have a slot for every two cores, instead of six. A program of quick tests takes two. | Most slow tests use about one core. |
| Simulations run in the kernel's idle class. | It counts their cores as free when it wakes a test's thread. |
| The longest serial check runs on eight threads, with the same seeds. | It took 610 s on one. |
| CI builds nothing incrementally, and uses the machine's OpenSSL if there is one. | OpenSSL's build took 125 s, and most crates waited for it. `packages` still builds it. |

No test's faults, seeds or limits changed for this.

**Result. The aim of 15 minutes is missed.** In a fresh clone on an otherwise almost idle machine, the run took 1,106 s, after about 70 s to build `xtask` itself. Three tests failed, for the first two reasons below.
The tests that now run last add about two minutes.

The longest chain was the tests' build (312 s), the Python package's (432 s, on full cores), and pytest (362 s). Building that package in a folder of its own from the start would shorten it most.
But the cores were full for the first 15 minutes, so reaching the aim also takes less work. Nearly half of it is compiling: the server is built for the tests, the Python package and the tutorial, and twice for `packages`.

**What went wrong.**

- Two tests in `zones` waited in vain for a relief, although they had cores set aside. Their slow worker was evicted instead, and a busy machine relieves nobody. So `chaos` and `zones` still run last, three at a time.
- With eleven slots, an OSD could not start. The kernel allows 65,536 asynchronous requests in all, and each OSD reserves 1,024 for each time that it opens its device. They now reserve 256.
- We first pinned each quiet job to six cores. That is less than it had before, and the containment tests spin on more. They now may use all cores.
- Builds were in the idle class too. The Python package then took 1,339 s to install beside the simulations, and all Python tests waited for it.
- Priorities count only within one of the kernel's *autogroups*, and each terminal session is one. Beside builds in other sessions, the whole run got one session's share. Two such runs failed many tests with deadlines, at load averages of 250 to 600.

### What those crowded runs found

| test | cause | now |
|---|---|---|
| `a_crashed_a_stopped_and_a_moved_cluster_of_b852ea0f_move` | `move-log` ended with a double free after it had succeeded. By reading: OpenSSL frees its state at the exit, while librdkafka's threads still close. | OpenSSL is told not to. We did not reproduce the crash. |
| `a_cluster_stops_before_it_has_filled_its_log...` | By the logs: the replicas had just freed space, and timers ran again. The test then took 18 MiB at once, which the leader could not know for a second, and the disks filled completely. | That ballast stands for idle cuts, which the log counts. It now comes 4 MiB at a time, to the same end. An independent check found the assertions unchanged, but a sudden loss of space no longer covered. [H111](bugs/H111.md) stays open. |
| `other_calls_commit_while_hundreds_hang` | It waits for nine reports, but sends its bad calls for only 90 s. Starved, it then waited for ever. | It fails after 300 s. |
| `a_call_that_spins` | Its first run was reported as starved and not as hung, which is right below a fifth of a core. | Unchanged, among the quiet tests. |
| `too_many_reads_are_refused...`, `small_calls_leave_room_in_the_backlog` | The gateway must parse hundreds of thousands of lines within its deadline of 5 s. The first takes 0.5 s with a core. | Unchanged, among the quiet tests. |
| `a_team_sells_and_takes_checkpoints_without_its_slow_machine` | We first blamed the load. But its set-up killed the workers one by one, which turned screening on, and that bars handovers. | The set-up no longer starts screening. |
| `a_log_that_nearly_always_fails_evicts_nobody` | The simulator's new gateway dropped replies that the checker then missed. | Fixed. |

The others that failed there were run again on the same build with more CPU time, and passed. That excludes the test of the Compose file, which passed in the next full run.

### The tests that changed with the commit path

Someone who wrote none of them read the changed Rust tests of the simulator, the engine, the log, the coordinator and Larkspur. The regenerated transcripts were not read.

- The bounds on standbys' moves follow from eight machines instead of twelve, and allow the same 2.4 shares.
- The test of saves ahead has twice the seeds, and wants twice the count.
- The expected failures of W134 and B39 no longer rest on one seed's timing. B39's now slows its epochs on purpose, so it shows less about the usual settings.
- The tests that moved from Kafka have their limits and faults, and two are stricter.

### Less compiling

Of 23,000 s of CPU time in the jobs, `packages` took 4,200 and the tutorial 1,700, nearly all to compile. `packages` only starts each program and makes a few calls, so it now builds without optimization, and neither builds line tables.
The Python package shared little with the tests' build, since its features differ. It now builds beside that, in a folder of its own.

## The tests that changed with handovers and helpers

Someone who wrote none of them read every change to an existing test, transcript, simulator check and planted bug from 0bb6bafb to bd1f11f0.

| change | as strict? |
|---|---|
| Larkspur's `zones.rs` | Yes. The fault and the limits are the same, and the worker must leave the steps and stay a member. |
| Larkspur's `client.rs` | Yes. But it did not recognize a name with a comma behind it, so a handover could fail a test by chance. Fixed. |
| The coordinators' `relief.rs`, now `slow_machines.rs` | Not quite. See below. |
| Their `noisy_hosts.rs`, `zones.rs` and `standbys.rs` | The limits are the same, and the rigs now have standbys. `zones.rs` freezes a worker that it used to slow, since only an eviction still moves copies. |
| The simulator's machine that loses half of its time | No, on purpose. It now has standbys, and a cluster without them keeps such a machine. |
| The simulator's check of an epoch's time | It is narrower, with cause. The time must be recent only for the workers that give an epoch calls, or for all if it has an opening. Its other bounds are the same, and three planted bugs aim at this. |
| The simulator's gateways | They route calls, so every seed has another schedule. No required count fell. The log now always counts as replicated there. |
| Six transcripts | Yes. An empty epoch follows some calls, and one call goes to an extra reader. Results, refusals and fenced cuts are the same. |
| The gateway's tests | Yes. The old ones have no view, and a wrapper asserts that each append is then one record in its own shard. |
| The exchange's and the engine's tests | Yes. The first has eight steps instead of three, and the second's old seeds keep their workloads. |
| Rogue's `bad_calls`, `poison`, `leaks` and three of `reads` | Their checks are the same, but they run with `--helpers 0`, which is not the default. |
| Planted bugs | One went with the relief's thirds. The others moved with their code. |
| The scripts of known bugs | K41's loop is now one that cannot be interrupted. K42 is only partly fixed, and has no script left. |

Four cases of `relief.rs` were dropped or shortened although they still apply, so we ran them on handovers:

| case | result |
|---|---|
| Slowness that wanders is soon left alone. | It passes, and is back. |
| A coordinator that cannot hear a recovered worker does not leave it out again. | It passes, and is back. |
| A machine that is slow only under load costs three views in 40 s. | It costs four. Its successor counts three in 38 s, for one worker. |
| A machine returns in one view although its workers recover 3 s apart. | It fails, since a partial return waits only 2 s. |

We left the last two, because a handover moves no copy and costs far less than the move that those limits were for. The survivors' shares may also differ by three partitions instead of one, since they follow the standbys.

### What could have failed by chance

These were found by reading. The first was then reproduced, and the one with Ceph failed in a full run.

| test | cause | now |
|---|---|---|
| The log's tests that unwrap a trim, a roll or an erasure | A leader that was handing over refused those, and the client did not repeat a request that had an answer. On a busy machine the lead can move at any time after 5 s. | The client asks the heir. With trims among its writers, the test of SIGTERM needed 49 s for two clean rounds before, and about 1 s after. |
| `replicated::conforms` | It follows a topic for a second, and took 6.6 s under load. A transfer ends such a reader, as `Topics::read` allows. | The reader is opened again, but only if the term has risen. |
| Any that kills a worker by its process ID | A helper writes to its worker's log, and outlives it for a moment. `up` and the tests could take it for the worker. | Helpers are left out of that search. |
| `handovers::calls_reads_timers_events_and_checkpoints_go_on` | It runs Ceph, but was among the quick tests. Those also run on the Python application, which cannot launch Ceph. | It is a slow test. |
| `others_commit_beside_a_slow_callee_and_a_slow_timer` | It sent its call once, and a view forgets a deferred call. | It sends it until it has a reply. |
| `a_gateway_that_is_told_to_stop_answers_the_call_that_it_has` | The gateway closed its port before it noted the drain. | It notes that first. |

## What stands in the way of 15 minutes

CI took 1,108 s on f6f27537. This is another run of that commit, of 1,122 s, in a fresh clone on an otherwise idle machine of 32 cores:

| work | CPU time, s |
|---|--:|
| the simulator's seeds and the coordinators' tests | 5,500 |
| compiling for clippy, the Python package, the tutorial, `product` and `packages` | 5,100 |
| pytest, and the Rust tests of clusters on Python applications | 3,200 |
| all other tests | 4,900 |
| building the tests, by an earlier count | 4,000 |

That is about 710 s of all 32 cores. The jobs that share the machine ended after 968 s, so they used about three quarters of it, and `chaos` and `zones` then needed it quiet for 154 s.
Perfect packing would give 860 s. But the crowded runs above show what packing costs: tests with deadlines begin to fail.

So the aim needs about a quarter less work, which means fewer seeds or fewer kinds of builds, or a second machine for the simulations. We kept the seeds and the builds. `cargo xtask test --only` can split the jobs between machines.
