# What is in flight when the version changes

## The problem

An upgrade checks every stored value. [W50](bugs/W50.md) was a value that had not been stored yet. So we listed all that one version makes and another may read.
Going back is an upgrade. So is a restore under another version, since the restored checkpoint names the version that took it.

| in flight | where it is | rule |
|---|---|---|
| A timer, also one that is deferred | Its entity's map | Checked: its function exists, and reads its arguments as before |
| An action's arguments | Its queue | Checked likewise. A runner of another version gets no lease |
| An attempt that runs or is in doubt, and its report in the log | A runner, or the log | Refused, unless `then` and `undo` take every value of the old type as before |
| An attempt of the cluster from before a restore | A runner | Its result is ignored unless the action is in doubt here. The action is tried again, with the same ID |
| A result whose continuation aborted | Its queue | Checked, whatever its parameter is called. Refused if the old function took none, since its type is then unknown |
| A failure, and a job's result | Its queue or job | These types are the runtime's. The continuation must still take them |
| A job's call, source and continuation | The job, for its lanes too | Checked |
| An index's build | Timers of the runtime's | Converted: a changed index is another one, and is built anew |
| A purge's erasures | The log | The owner erases only what its own version has no use for |
| Events that are not published | An outbox | No version reads them. A change of placement is refused |
| Replies | The state | No version reads them |
| Packed arguments, copies, guesses and reads | Memory | They end with the view |
| A client's call, an imported row among them | The log, or deferred | It is the client's JSON, and means what it would if it came a moment later. If it does not fit, it gets `retry` |

## Options for results

| option | |
|---|---|
| Drop the reports of another version's runners | Not built. The effect has happened, and the last attempt's result would be lost |
| Send the type with each report | Not built. It finds the mismatch only when no version can run the continuation |
| Compare shapes | Built first, and broken: all scalars have one shape, since stored values are also decoded on trial |
| **Compare shapes and JSON Schemas** | Built. Both languages already describe their functions so |

## What is left

A logged call whose JSON fits both versions, and means something else to the new one, runs with the new meaning. So does the same call from an old client a second later, so no check of the log could prevent it.

An attempt from before a restore can still be misread if it outlasts the restore, an upgrade, and a new attempt that ends in doubt.
