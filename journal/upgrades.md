# Upgrades

The first half of this file describes the first design, which stopped all workers. [The handover](#loading-the-new-workers-first) replaced it.

## The problem

Recovery replays the epochs since the last checkpoint, and must get the same answers. So only the
version that ran an epoch may replay it. Under load there always are such epochs, and the only way to
change versions was to stop the traffic by hand and wait. A field whose type had changed was found by
the first call that read it, when the new version had long been writing.

## The options

| | the pause | the price |
|---|---|---|
| Two versions in one process | almost none | A stable interface for loading Rust code, and two interpreters for Python. |
| New workers preload as spares, then a planned view | one small checkpoint | Twice the workers and the memory for a while. Coordinators must know versions. Preloads must be vetted, delta by delta. It still needs the hold below. |
| Come to rest, and restart all workers | a start and a load | One record in the control log, and one flag in a cut. |

I built only the third, so the others have no figures. It is the recovery that everything else already
uses, and the second could be added on top of it. **Its pause grows with the state.**

## How it works

A *hold* in the control log tells workers to leave the input where it is. When all are held and all
that has run is in an announced checkpoint, the cut says `resting`. A reader of the log could not work
that out: a quiet cut after the hold may have begun before some worker had read the hold.

- A hold lapses after 2 seconds unless it is repeated, so nothing has to undo a dead upgrade.
- It names the version that it does not bind, so the new workers need no signal to go.
- It is only advice. Safety is in the new workers: they refuse to replay another version's epochs, and
  when another version took the checkpoint, they load it whole and decode every field first. No cut is
  made without every member, so one that fails has written nothing, and the old version can return.

The command vets the state too, beforehand. That repeats work, but a refusal then costs no pause, and
the old processes are still running. That matters because `cargo build`, or an editor, has usually just
overwritten the old program. Vetting in the command alone would miss what is written after it looked,
and a plain `up` with a new binary.

Gateways change last. A new gateway in front of old workers would log calls to new functions, which
would be aborted for good. An old gateway only rejects them, and they can be sent again. There was also a
hole: the engine would have run a logged call to a function that had
since become internal. Only the gateway had checked that.

## Figures

Larkspur, 4 workers, 1,024 partitions, embedded log and a folder for a store. A **debug build on a
machine with a load average near 200 on 32 cores**, so take them as upper bounds. The pause is what
`upgrade` prints: from the first hold to the new version's first cut.

| load | pauses, ms | store, MB | longest gap that the load generator saw | its check |
|---|---|---|---|---|
| none | 437, 222, 176, 169 | empty | | |
| `sale`, 20,000/s | 552, 497, 366 | 47 to 103 | 465 ms | passed, 817,289 requests |
| `all-buy`, 30,000/s | 932, 424, 640, 488 | 117 to 333 | 902 ms | passed, 1,667,741 requests |

Some upgrades fell into a run's setup or closing reads. Replacing the gateways broke the connections of
3,467 and 29,884 calls, which were sent again; a gateway that drained first would spare them. A
SIGTERM to an idle `up` took 0.11 s. I have not measured gigabytes of state, Kafka and Ceph, or Python,
which decodes each field through the interpreter.

To repeat it, build Larkspur twice with any change in between, keep both binaries, run `up` and `bench`
with one, and `upgrade` with the other.

## Smaller things

- The version hashed only the `#[entity]` and `#[functions]` blocks, so a change to a helper such as
  Larkspur's `sale.rs` was caught only by a replay's digest. It now covers the crate's `src` folder.
  That also changes it for edits that do not matter, which costs one needless upgrade.
- The tutorial's run found two mistakes. The command vetted a checkpoint older than the call just made,
  so the refusal came from the workers; it now waits up to a second for a fresh one. And `up` reported
  that it had gone back before the old workers had loaded their file, which was edited in that moment.
- Ctrl-C goes to a terminal's whole process group, and would have killed the workers before `up` could
  bring them to rest. On a terminal, nodes now get groups of their own.
- The embedded log's folder was the one stored format without a number.
- In the simulator all versions behave alike. The operator dies or dawdles at random, and a run fails if
  a worker must replay an epoch from before a resting cut. State that cannot be read is tested only on
  real processes (`testing/apps/editions`).

## Loading the new workers first

With 6 million wallets that each have a large value, the design above made calls wait for 13.6 s. It
also did not fit Kubernetes: someone had to kill every worker at the right moment, and a worker of the
wrong version crashed in a loop. So I built the second option of the first table.

An upgrade is now a [planned move](moving-partitions.md) in which every member is new. A member carries
its version, and the control log accepts no view with two. The drain is the old one, but worker 0
starts it, at the moment when it would otherwise append the planned view. The view follows the quiesced
cut. It is an ordinary view, so there is still one recovery path.

### Figures

Larkspur with 6 million wallets and a profile of 500 bytes each. That is 5.7 to 6 GB in the store and
10 GB in the workers' memory. The log is embedded and the store is a folder. These are release builds
without LTO, on 32 cores with **a load average of 40 to 80 from other work**. The checker passed every run.

| design | workers, calls a second | the pause that `upgrade` prints, ms | longest time without a commit, ms | refused | the command took, s |
|---|---|---|--:|--:|---|
| stop all workers (5e8d8a1) | 4, 30,000 | 13,600 | 13,757 | 437,645 | 33 |
| handover | 4, 30,000 | 78, 77 | 139 | 0 | 13, 13 |
| handover | 8, 250,000 | 92, 147, 164 | 181 | 1,619,086 | 11, 11, 11 |
| handover | 8, 250,000 | 101 | 124 | 370,159 | 10 |
| handover, on Kafka and Ceph with 2 million wallets | 4, 20,000 | 101, 135 | 141 | 761 | 7, 8 |

Within the pause, applying and checking the last checkpoints took 3 to 17 ms. **At 250,000 calls a second the pause was short, but the upgrade was not
free.** In the run whose timeline I examined, calls were slow or refused for about three seconds *before* the handover, and the slowest took 4.2 s with its retries. That is when
the eight new workers would build their rows, on the same busy cores as the old ones. I did not profile it. A preload is paced by its bytes and not by its CPU time, so limiting
its threads is the next thing to try. In one more run at that rate, with 3 million wallets, the cluster was overloaded before the upgrade began. Its pause was 151 ms.

To repeat it, build Larkspur twice with any change in between. Run `up` and `bench sale --fans 6M
--all-fans --profile-bytes 500 --timeline 100ms` with one binary, and `upgrade` with the other.

### Who may change the version

| option | why not |
|---|---|
| New workers take over by themselves, given an option such as `--take-over N`. | The old workers were started with the same option. When they restart, they take the cluster back. |
| The same, with a rising generation number. | `helm rollback` reuses the old manifests, and so the old number. |
| Only a version that has never run takes over by itself. | Going back would need the command anyway, and so a second mechanism. |
| **A command repeats a request in the control log.** | Chosen. It costs one Job, and gives the upgrade an exit code, an error message and a way to abandon it. |

The request names both versions, so a late copy cannot undo a later upgrade. The rule has one
exception. `up` is itself the operator's choice of a version, so its coordinators start a stopped cluster
with whichever workers they find, until they have seen a cut.

### One check instead of two

The worker used to check rows on the engine's thread, and fetch large values one by one through the
queue that calls use. The command had a second check. Neither could follow a changing state. Both are now
one scan over a snapshot's entries, which also takes the segments of single checkpoints. A load or a preload
delivers no partition before its scan has passed, so the worker's state machine lost its unchecked
partitions and values. The price is that rows are read twice.

The command no longer checks first. The workers do it in parallel, and one that refuses writes the reason
to the control log as it stops. Once the new version has made a cut, a recovery does not check again. It
used to, until the first checkpoint.

### Going back within the handover

I considered waiting for the new workers to check the last checkpoint before the view is appended. That
adds a heartbeat and a coordinator's append to every pause, and a new worker can still die a moment
later. So the way back was needed anyway, and I made it cheap instead: the old workers keep their partitions
until the new version's first cut, and any failure before it gives them their old placement back.

### Testing

In the simulator with `--handovers`, half of the faults are handovers. The command dies, versions
refuse some values, and new workers crash just before their first cut. At each version's first cut the
simulator loads the checkpoint itself, and fails the run if the version has not seen every field. After the faults,
one more handover must succeed.

The first 1,000 seeds made 1,552 handovers. Another 734 were given up, and workers refused 282 times. One seed failed, because its last handover
took over 30 s. It was not stuck: with slices of 2 KB and a slow store, each worker's first load needed over 13,000 requests. That limit now leaves
out each process's first load, which the run's own limit of 180 s still bounds. The same seeds then passed.

At first it left out every preload. An independent review saw that a handover could then begin its load again and again, and still pass. With the stricter limit the first 1,000 seeds pass too.

Of ten planted bugs, the simulator found seven within 16 seeds, and the coordinator's tests two. The tenth let a view mix versions, which does
no harm where all versions behave alike. The simulator now checks that rule directly.

## The protocol's number and the fixture

Both ends of a link send a number first, and wait for the other's. That adds a round trip to each new
connection, as TLS does. Sending without waiting would avoid it, but then only the accepting node could
log the refusal, and a worker with the wrong release mostly dials.

To notice a change of format, I first looked at tracing the serde types. Most nested types are private, and the
engine encodes much by hand. So the test feeds 30,000 fixed random inputs to each decoder and hashes what it encodes
again. For the engine it hashes the messages of a fixed Larkspur run. A change of behaviour fails that too, which is right,
since the workers of one view must behave alike.

The fixture's application has a version that depends only on its own entity, so later builds replay its last
epochs and compare their digests. Events expire after a day, so the archive leaves out the file with their
ages. Its pending timer falls due after ten years. [Archives from two real builds](old-data.md) later replaced this one.
