# Testing the data of earlier builds

## The problem

What users stored must open whole in every later release, and several formats were about to change. The only check was one archive of one Rust cluster. It had no clean stop, no deferred calls, no cursors and no Kafka,
and did not try a used ID with other arguments.

## The options

| option | the price |
|---|---|
| Build the old commits in the test | About a minute for each commit and language, even with their dependencies built. It also needs the repository's history. |
| Write old formats by hand | It tests what we believe that the old build wrote. The unit tests of single records do this. |
| Keep archives that the old builds wrote | 0.1 to 0.4 MB for each archive, and they age. |

The test keeps archives. One recorder drives any build through its command line and HTTP, and writes down what it was told. So the expected replies are the old build's own.
The four Rust cases take about 10 s together on a busy machine. [Testing](../docs/internals/testing.md#compatibility) says what they hold.

## What went wrong

- **Unchanged Python code could not open a folder of 3d6868b.** That commit recorded no types, so we recognize unchanged code by working out its old version ([L6](bugs/L6.md)).
  The hash of a version had just been shortened to 40 bits, and never matched the stored 64. Only the Python archive showed this.
- **The cursors of 3d6868b do not work.** The first draft expected them to. They do not say which cluster made them, so to accept one would bring back [W7](bugs/W7.md). The test expects the refusal, and all events from the start.
- **An archive holds its workers' addresses,** and the new nodes dial them. The first archives were made on the ports that tests share, so their clusters reached those of other tests. One run then took 338 s instead of 15,
  on a machine where separate test runs also collided on ports; its logs were not kept. Archives are now made on other ports.

## Mirrors, long notes and the IDs of actions

The archives of b852ea0f already had unfinished actions, a job, an import, timers, replies and cursors. Three things that an upgrade must keep were still unchecked.

| what | why the archives did not show it | the test now |
|---|---|---|
| An action's ID | The continuation ran once, but a new ID would make the provider charge twice. | The archives `*-orders` have the IDs that the old runner was given. |
| A long index note as a large value ([L47](bugs/L47.md)) | No indexed value was long. | Those archives have such notes. They are opened whole, restored, and computed after a loss. |
| Old mirrors | No object was lost, so none was read. | Rows, a map, timers, actions and a job are read from them. |

All of that held. The archives of f6f27537 were added at the same time, for Rust only. Its Python archives passed once, and were not kept, to save the tests' time.

- **The first drafts lost every object before the upgrade, and Rust refused it,** as the guide says it does while a large value is lost. So the tests of mirrors spare the object with live values, and that of notes loses its objects after the upgrade.
  One refusal was left that had no such reason: [B470](bugs/B470.md).
- **The first draft read only one of two runners' logs,** and so missed an attempt in two runs of six.

No archive has a store on S3. An import of b852ea0f whose notes are lost [still cannot go on](bugs/H108.md).
