# Upgrades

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
