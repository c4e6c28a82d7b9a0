# An independent check of the promises

The project's own checker shares its authors, and so their assumptions, with the runtime. This check
was written from the contract and `docs/` alone, with a client, a recorder, a Larkspur model and a
checker of its own, in Go. It tested commit `1eae33e`, and a [second round](#the-second-round) tested
`9f6cc99`. [The third](#the-third-round), at peak load and with old disks, tested `7226395`.
[The fourth](#the-fourth-round) tested `af61f3f`.

**[The last round](#the-last-round) tested `d7b590e`. It found no wrong answer, and every promise held but
one: commits did not always resume within 30 seconds.** Two restarts of Kafka on an overloaded machine took
53 and 67 s, and a Kafka leader that nobody can reach still stops commits. No commit has passed the whole check.

The first round **found no wrong answer, lost commit or repeated effect**, in 5.2 million requests and 17 million
attempts, through 56 rounds of faults. Four runs were on Kafka and Ceph, and two were embedded. Two of
its time limits were passed, once each; see [What was slow](#what-was-slow).

Four more runs of the same commit, made to try the script that repeats the check, passed with 2.7 million
requests. Their slowest resumption took 22.7 s. One, after a log and a store replica were cut off, took
14.1 s where the target is 5.

## Method

Clusters began with 8 workers and `--no-restart`, and were offered 5,000 or 10,000 calls a second.
The mix had every function, hot keys, self-transfers, refunds, scans of 3,000 seats, profiles at their
limit, odd keys and malformed lines, in batches and alone. IDs of every age were repeated, respelled,
looked up, reused and raced across gateways. Five runs had `EPOCHWRIGHT_REPLY_MEMORY=1`, so that old
replies came from the store. Each run ended by reading back every entity, and 30,000 old IDs.

Workers, coordinators, gateways, and log and store replicas were killed, frozen and wiped, several at
once and during recovery or `scale`. Workers and replicas were cut off with nftables. Whole clusters
were killed, stripped of their workers' disks, and started with another number of workers.

Ten errors were planted in a record, such as a lost commit, a stale read and an ID that ran twice.
The checker caught each.

| promise | how it was tested | found |
|---|---|---|
| What committed survives | the model explains every later reply, and the read-back | held |
| Serializable; aborts leave no trace | every request through the model, in position order | held |
| Positions are distinct, and follow real time | against the times of sending and of the reply | held |
| An ID has one effect and one reply | all its replies and lookups are equal; `id_reused` only for another call; no late 404 | held |
| A rejected call leaves its ID free | a malformed call, then a valid one | held |
| Delayed or told to retry, never wrong | each reply's shape and status; one a line; every call ends final | held |
| Commits resume within 30 s | the fault is held until new calls commit | held, but see 1 and 2 |
| Nothing commits without a log majority | no final reply to a new call, and `/readyz` fails | held |
| Commits go on without coordinators or the store | for about 5 s and 25 s; checkpoints too, without coordinators | held |
| Workers get an even share back | all are listed after each round; within one when idle | held, but see 3 |
| No node stops for another's fault | every process, after each round | held |
| The API's limits and codes; `up`, `scale`, `command` | 90 checks on a quiet cluster, and the runs | held |

Not tested: power cuts, bad code, damaged data, full disks, clocks, slow workers, old copies of disks,
memory limits, tokens, HTTP/2 and Python. A run wiped only one log replica and one store replica.

## What was slow

The machine had 32 cores and a load average of 80 to 300, so these are upper bounds.

1. **All three Kafka nodes were killed, and the first commit came 39.6 s after they were started.**
   Kafka took 32 s of that to start. The promise counts from the log's return, so it held.
2. **With two log replicas and a worker gone, it took 29.0 s:** 14 until the log took appends, 10 to
   load from Ceph and 3 to replay. At half the machine's load the same fault took 2.3 and 3.5 s. Here
   and in 1, a healthy worker was evicted as `CutFromLog` just after the log returned, which cost a
   second recovery.
3. **Workers once took 95 s to rejoin**, where the check allows 60 and the documents two minutes.
   `scale` took up to 65 s on Ceph, and 6 s embedded. Commits went on. Ceph answered some reads of
   snapshots with a 500 meanwhile, for a reason that was not found.
4. Gateways often refused whole batches with `retry`, also with no fault. The contract allows that.

## Fault tests that their authors had changed

| change | verdict |
|---|---|
| The snapshot model's last check for orphans | As strict. With clean-up changed to keep a view's own compaction outputs, it fails at once. Its new exemption covers only manifests that clean-up reads. |
| `TestStore::revive` no longer waits | It asserts as much, and could not have waited for a blocked store. But its 10 s pause now includes the start of two OSDs, so on a slow machine it can pass without meeting the trap. It should wait until they are up. |
| `chaos` accepts placement by load | **Too loose.** It asks whether all engines together are a quarter busy, where the documents ask that of one. Then it bounds only the largest share, so seven workers with 146 partitions and one with 2 pass. It should use the busiest engine, and require equal counts once the load ends. |
| A planted bug in `bench` is easier to reach | As strict. Each bug strikes once, must have struck, and must raise its own violation. The earlier form was never committed, so only the present one was read. |
| The simulator's dropped mutant | Rightly dropped. An assertion that no survivor ever lacks the newest checkpoint held for 4,000 seeds and 21,796 views, at `2217f99`. |

## The second round

An independent check of commit `9f6cc99`, with the same programs. The table above still covers the
contract and `docs/guarantees.md`. Upgrades had been added since, so it now also upgrades under load.

**It found no violation**, in 6.7 million requests and 13.9 million attempts, through 70 rounds of
faults. No fault was skipped for lack of time. The 90 checks of the API passed, and the checker caught
the ten planted errors again. The machine's load average was 35 to 170.

| on | calls offered a second | rounds | requests | longest wait for a first commit |
|---|---|---|---|---|
| Kafka and Ceph, two runs | 5,000 | 29 | 2.0 million | 16.6 s, after all Kafka nodes and a worker were killed |
| embedded, two runs | 5,000 and 10,000 | 23 | 1.8 million | 4.0 s |
| Kafka and Ceph; upgrades and five outages of the log | 5,000 | 8 | 0.2 million | 5.5 s |
| embedded; upgrades | 5,000 | 5 | 0.2 million | 0.4 s |
| Kafka and Ceph; workers killed and frozen, a log replica killed | 60,000 | 3 | 1.7 million | 1.7 s |
| embedded; workers killed and frozen | 60,000, but about 30,000 were reached | 2 | 0.8 million | 1.6 s |

- A wait counts from the round's last fault, or from the healing where too little was left for commits.
  After a stop or a kill of everything it counts from when `up` was ready, which took up to 24 s more on
  Kafka and Ceph.
- No healthy worker was evicted as `CutFromLog` in eight outages of Kafka. The first round saw that in
  two of five, on a busier machine.
- Workers were back within 23 s of healing, and `scale` took at most 17 s.
- Five upgrades, to a build that differs only in its version, held calls for 0.5 to 1.4 s. A worker was
  frozen during two of them.

Not tested: all that the first round left out; TLS; upgrades that change fields or functions, or in
which a node dies; more than one machine; and rates near the peak.

### Fault tests that their authors had changed

| change | verdict |
|---|---|
| `chaos` accepts placement by load (`1789b24`) | **Much stricter, with one gap.** It now asks that one engine was 75% busy, as the documents do, though one sample in 40 s is enough. They allow a small share then, so it needs no lower bound. It still does not require equal counts once the load ends. `hot_partitions_are_parted_once_and_counts_return_when_they_cool` does, as did every run above. |
| Ceph's stale disk (`1789b24`) | As strict as it should be. The 10 s begin once both stale replicas are active. |
| Kafka's tests wait for a wiped node's vote (`3dadb37`) | Right. A second loss before that leaves one voter of three. The vote must now return within the same time limit, which asks more. It narrows "one disk at a time", and `docs/guarantees.md` says so. |
| The trim test's data is random (`3dadb37`) | As strict: 140 MiB written, and 100 freed within 90 s, as before. |
| `chaos` waits until every broker listens (`9497126`) | Right. It only keeps a round from starting with a replica still down, and fails if one never returns. No limit changed. |
| The `stalled_store` transcript (`bb61b1c`, its only change in the history) | As strict. Input is still held for the whole stall, and `r5` still commits in epoch 15. Only the next checkpoint comes sooner, which is what `cb858bf` meant to do, though the transcript changed in an unrelated commit. |
| The simulated operator dawdles more (`a129933`) | **Same assertions and floor, but not only harsher.** With the change undone, all 2,000 seeds keep every promise and only the floor fails, with 93 upgrades taken back of 100. So it hid no bug. But waits of 1.9 to 2.2 s, just as the 2 s hold lapses, are no longer drawn. The range should start at 1.9 s again. |
| Step counts in `hot_spots` (`7bc63ff`, `be62da5`) | Stricter. Each is still exact, and one lower. The checks of results are unchanged. |

## The third round

An independent check of `7226395`, after a trial at `1e70c3f`: 26 clusters, 22 of them on Kafka and Ceph,
and 31 million requests. It took 12.5 minutes, on a machine that was shared with compilers. New to it:

- **Peak load.** 250,000 calls a second were offered to 12 workers, and 239,000 and 242,000 answered, pauses
  included. Four in ten were committed purchases, all from one promoter. Every reply went through a model.
- **Another application**, written from the documents in both Rust and Python, with its own model. It has
  walks whose next key depends on the data and which re-enter, late aborts, panics, fields of 2 MB, the
  clock, and one entity that most calls touch. Larkspur ran in Python too.
- **Old disks**: twelve mixtures of a log replica, a store replica or both; copied while running, frozen or
  stopped; put back by renaming, into an emptied folder or over the top; alone, beside a replica that is
  dead, frozen or behind, and through a restart or a move of everything. All workers, gateways and
  coordinators were then wiped, so that only the log and the store could remember.

| promise | how it was tested | found |
|---|---|---|
| What committed survives; the history is serializable; aborts leave no trace | the models, at peak while every role was killed and wiped, workers and replicas were frozen and cut off, and the cluster was rescaled; old disks; skewed transfers with tight funds, and scans of thousands of sold seats | held |
| Positions are distinct, and follow real time | every request of every run | held |
| An ID has one effect and one reply | IDs of every age, repeated and reused across recoveries and rescaling; 320,000 second replies at peak; single calls from 4,000 clients | held |
| Delayed or told to retry, never wrong | every run; a worker cut only from the gateways; workers at their memory limit, and one of them killed | held |
| Commits resume within 30 s | the fault is held until 24 new calls commit | **broken by 1 and 2**; otherwise 4.9 s at most at peak (7.5 s in the trial), and 13.9 s at most anywhere |
| Nothing commits without a log majority; an old disk does not vote | no final reply for 15 s beside an old disk | held |
| A cluster can be moved; a waiting replica can be vouched for, or its dead peer started empty | `mv`, `cp -r` and `cp -a`; both ways out | held; `up` took 12 to 19 s |
| Bad code is contained | 12 calls that hang, in Rust and in Python, with a worker killed; 300 at once for 30 s | held: each of the 12 was set aside, and no innocent call; beside the 300, others waited up to 6.8 s |
| Even shares return; no node stops for another's fault; the API's limits | after every fault; the 90 checks | held |

### What it found

1. **A Kafka node that nobody can reach, but that can still open connections, may stop all commits** until
   the cut is healed. Nothing was answered for 48 s at peak (`1e70c3f`), nor for 38 s at 500 calls a
   second, with two healthy replicas left.
   It took one particular node of the three: presumably the one that leads the
   partitions, whose heartbeats still go out.
2. **All three Kafka nodes are killed, and two return with intact disks.** In three trials of four, on both
   commits, nothing committed until the third was started, 35 to 45 s later.
   [The cause was known](lost-disks.md#what-it-costs-and-what-is-left), but the guarantees made no exception.

Neither gave a wrong answer. One false alarm is worth knowing: clusters in separate network namespaces,
with the same ports and one `/tmp`, collide on an OSD's socket. That OSD serves, but answers no questions,
so a copied replica waits for ever, saying that "the others lack objects".

The check can fail. It caught all 24 errors that were planted in its records. In a build that believes
copied disks, both runs with an old disk beside one that is behind failed: all workers stopped.

Not tested: power cuts and real reboots, damaged data, full disks, clocks, slow nodes, tokens, TLS, HTTP/2,
upgrades, several machines, and old disks or Python at peak. Peak load lasted under a minute a run.

### Fault tests that their authors had changed

| change | verdict |
|---|---|
| Ceph's old disk waits for one answering OSD and 15 s, not two and 10 s (`b948284`) | **Necessary, and a little weaker.** The old OSD no longer starts, so it cannot be awaited. In the build that believes copies, this test and its new twin both fail on a lost object. But nothing shows that the old OSD had time to start, so a slow machine could pass that build. It should assert that only one answers after the 15 s. |
| `chaos` requires even shares within 60 s of the load's end (`800ed7e`) | Stricter. It is added to the earlier check, and closes the second round's gap. |
| `cut-worker-from-gateways` has a 3 s target, and lasts 12 s, not 8 (`0163260`) | Stricter. Its new test also allows no refusal and no new view, though it asserts neither without network faults. |
| The gateway tests' fake worker (`0163260`) | As strict. Its keep-alive is now the real worker's, 250 ms. It hangs up on detours, so those tests do not cover them. |
| A worker without the store must go in 3.3 s, not 6.5 (`bff9a79`) | Stricter. |
| The simulator's bad calls (`2cf8950`), memory pressure and hosts | Harsher. One run in four still has bad calls, and half of those have three to six. Its deadlines are unchanged. No floor requires that storms, abandoned loads or gathered epochs occur. |
| The simulated operator waits 1.9 to 4 s (`9d9e667`) | As strict as the original. Waits of 1.9 to 2.2 s are back, in 11% of upgrades where it was 14%. |
| Kafka's health check, `hot_spots`, the exchange's and the ledger's tests | As strict. The exchange's bound on frames is wider only for the new cases with shared machines. |

## The fourth round

An independent check of `af61f3f`. It repeated the third round's 26 clusters unchanged, and added eight
for what had changed since. Thirty were on Kafka and Ceph, and there were 48 million requests. Each ran
once, none was cut short, and **32 of the 34 passed**. The checker again caught all 24 planted errors.
The machine was shared, with a load average of up to 150, so the times are upper bounds.

| promise | how it was tested | found |
|---|---|---|
| What committed survives; the history is serializable; aborts leave no trace | the models, in Rust and Python, on both applications; at peak, with 231,000 and 233,000 calls a second answered through kills, freezes, cuts, wipes and rescaling | held |
| Positions are distinct, and follow real time | every request of every run | held |
| An ID has one effect and one reply | as before, with 460,000 second replies at peak | held |
| Delayed or told to retry, never wrong | every run, the two that failed included | held |
| Commits resume within 30 s | the fault is held until 24 new calls commit | **not in 1 and 2**; otherwise 5.7 s at most at peak, and 19.9 s at most anywhere |
| the same, when two Kafka nodes return from a crash of all | each node absent in turn; one of the two behind, and started first; both killed three more times while they start | **now holds**: 7.1 to 14.6 s, in six trials |
| the same, when all of Kafka returns to the same clients | dead for 6, 11 and 46 s, or frozen; dead for 6 s at peak | held: 12.1 s at most, Kafka's start included |
| Refusals end after a stall | at peak, every node frozen for 8 s; then that outage of Kafka | held: a backlog of 750,000 calls was gone, and 250,000 a second answered, within 3 s of the first reply |
| Nothing commits without a log majority; an old disk does not vote | the twelve mixtures; and three copies taken during a restart, with [the launcher's pipe](lost-disks.md#two-intact-disks-and-no-leader) in them, put back after a crash of all | held |
| A cluster can be moved; a waiting replica can be vouched for | as before; and `cp -r` of one that was killed while Kafka restarted | held |
| Bad code is contained | as before; and six calls that hang after a long replay | held: each was set aside, and no innocent call; but see 2 |
| Even shares return; no node stops for another's fault; `up`, `scale` and the API's limits | after every fault; the 90 checks | held |

### What failed

1. **A Kafka leader that nobody can reach, but that can still open connections, stops all commits.** As in
   the third round, nothing committed for the 39 s until the cut was healed. It is not fixed. The remedy that
   the guarantees give, to stop that node, works: in three such stalls, with the cut left in place, calls
   committed 1.3 and 2.2 s after SIGTERM, and 2.2 s after SIGKILL. An operator must find the node first.
2. **A long outage of the store, then the loss of every worker, and calls that hang: 71.6 s.** The store had
   been dead for 40 s at 2,000 calls a second, which left 3,520 epochs to replay. That took 49 s, on the
   machine at its busiest. The hanging calls then took five workers down before any checkpoint, so the other
   three replayed it all again, in 9 s. The guarantees allow a long replay after such an outage. But a view
   [takes its checkpoint first](simulator.md) only once a call stands accused, so the first bad call still
   costs the replay twice. Later ones did not.

Promised, but not tested here: power cuts and real reboots; damaged data, and a replay that differs; calls
that crash their worker; full disks, clocks and slow nodes; the bound on memory while the store is down;
tokens, TLS and HTTP/2; upgrades; `up` announcing a cluster while one replica waits; several machines; and old
disks or Python at peak. Peak load lasted 74 s a run at most. The README's latencies were not checked.

### Fault tests that their authors had changed

None became looser. `chaos`, the simulator, the checker and the tests of bad code are as they were at
`7226395`. The changes were read, not run.

| change | verdict |
|---|---|
| Ceph's old disk must still be silent after the 15 s (`f1582ad`) | Stricter, and what the third round asked for. A failed question to the monitors counts as silence, but the test must still read every object back. |
| The upgrade tests resolve their folder's real path (`efad42d`) | As strict. It is the same folder, and no assertion, limit or wait changed. They no longer start a program through a link. |
| `all_nodes_crash_and_two_go_on_without_the_leader` (`4161251`) | New. It tears the logs' tails, and lets a node that is behind start first. |
| The ledger's tests take the length of an empty epoch as a parameter | As strict: the old cases keep the old value. Two new ones require refusals to end after a stall. |
| The exchange's, the paced store's, the epoch size's and the approaches' tests | Renamed only, beside one new case. |

## The last round

An independent check of `d7b590e`, which [bounds a replay by time](rollback.md). It repeated the fourth
round's 34 clusters unchanged, with 42 million requests. Each ran once, none was cut short, and **32 of the
34 passed**: the third round's 26, and six of the other eight. There was **no wrong answer, lost commit or
repeated effect**. The 90 checks of the API passed, and the checker caught all 24 planted errors. The
machine's 32 cores were shared with a test suite and a chaos run, and its load average was 46 to 340.

At peak, 248,000 and 239,000 calls a second were answered through the faults, and commits resumed within 5.2 s.

The long outage of the store, which took 71.6 s before, **now passes, in 19.7 s**. That is weak evidence for
the fix. Only 640 epochs were unsaved, not 3,520, and half as many calls had been answered. The bound would
do that, but so would a slow machine, and the logs do not say which. One worker's replay took 3.3 s, so it
did not reach the rule for replays over 5 s, and the hanging calls still made it replay twice.

### What still fails

1. **Two restarts of Kafka beside an old disk took 53.2 and 66.8 s** to the first commit, from the return of the
   last intact node. In one the other node was behind, and in the other all three had crashed. On `af61f3f`
   they took 10.3 and 11.1 s. Both fell in the same two minutes, at a load average of 165 to 290.

   The likeliest cause is how the check was run: these clusters had ordinary priority, beside five others
   that had the highest. The returning Kafka node took 27 and 29 s to start, where it had taken 8 and 10.
   Its controller then stalled for seconds at a time, and healthy workers were evicted as `CutFromLog`. No
   replay that finished before the first commit took over 1.1 s, so the new rules do not seem to be involved.
   But that is read from the logs, and not proven. Neither was run again, and both count as failures. Two
   other restarts of Kafka at that priority passed narrowly, in 27.6 and 28.1 s.
2. **A Kafka leader that nobody can reach, but that can still open connections, stops all commits.** It is not
   fixed. Its own cluster passed this time, but only because none of its three cuts caused a stall. In the
   two clusters that try the remedy, five cuts of six did. Stopping the node worked each time: the first
   commit came within 5.2 s, and all 24 within 10.8 s.

What the fourth round left untested is still untested. So is the new bound at peak load.

### Fault tests that their authors had changed

None became looser. The commit adds the scenario `too_much_to_replay`, and changes no other transcript, limit
or seed. The other scenarios run with the new bound off, and so as they did. The simulator does not shrink
this bound, as it does the one on memory. The changes were read, not run.
