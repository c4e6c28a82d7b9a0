# H52: a call that sent SIGINT to its own process was never set aside

**How it showed.** An independent check sent a Python call that ran `signal.raise_signal(SIGINT)`. It stopped a worker at every try, and kept getting `retry`. Other calls went on.

**Cause.** [W2](W2.md) gave an isolated retry handlers for the signals that end a process, and left SIGINT out. So each death looked like a kill from outside.

**Fix.** SIGINT is among those signals. Its handler blames the call only if the kernel names the worker itself as the sender. A SIGINT from a terminal or from another process still ends the worker at once, and counts as a kill.

**Test.** The case `interrupt` of `calls_that_end_their_process_without_a_trace_are_set_aside`, in `testing/apps/rogue/tests/containment/bad_calls.rs`.

**Cost.** None.

**Limits.** SIGTERM does not interrupt a call. One that sends it to its own process gets its usual reply, and that worker then hands over its partitions and stops, as it was asked to.

**Attacked.** An independent check sent SIGINT from outside to the worker of a correct, slow Python call six times, four of them during isolated retries. The worker ended at once each time, and the call then committed once.
SIGINT to `up` then stopped all nodes in 0.2 s, with status 0. The test also passes if it starts with SIGINT ignored, as a background job does.
