# B310: a former worker 0 reported a lost checkpoint

**Found** by the simulator, in seed 2449473895 of `--disks`. The disks had no part in it.

**Seen.** Worker 0 began an audit and was handed over for being slow. Its successor announced more checkpoints, and cleaned away the one under audit.
The audit then missed its objects. A real worker would log that nobody could recover, count damage, and stop all input until its next audit had passed. Nothing was lost.

**Cause.** [A loss was ignored](B51.md) only if the home view had ended. A handover keeps that view, but changes who cleans the store.

**Fix.** A loss is also ignored if another worker 0 has announced a newer checkpoint. That worker audits for itself before it cleans. The metric now follows the worker's judgement, and no longer makes its own.

**Test.** The scenario `audits_across_handovers`. The simulator still fails a seed at once if an audit misses objects in the view that it began in. After a handover it lets the worker read the log, as a node does, and fails if the worker then believes the loss.

**Limits.** A worker that cannot read the log in time still reports the loss, as before. While every audit outlasts its worker 0, a real loss is not reported either, and nothing is cleaned.

The new check then failed seed 1855, although nothing was lost. A paused worker had been evicted, and the simulator gave it its audit's result before it had read the log. A real worker reads the log before any loss, and a simulated one now does too.
