# W2: kills from outside aborted a correct call

**How it showed.** The only worker was killed four times while a correct call of 0.3 s ran. The call was then aborted with
`set_aside`, finally, and a correct timer never ran.

**Cause.** Three kills during isolated retries counted as proof against the call.

**Fix.** Only a hang, a crash or too much memory during an isolated retry sets a call aside, since the worker sees those itself. A
call whose workers keep being killed is held instead: it gets `retry` and leaves its ID unused, and a timer stays due. The hold
begins at 2.5 s and doubles up to 160 s, so that other calls commit between its tries.

**Test.** `kills_never_set_a_call_aside_but_hold_it_for_longer_however_often_each_is_reported`, and two tests with real kills in
`testing/apps/rogue/tests/containment/bad_calls.rs`. The simulator kills workers four times during some calls, and those must get
their right answers.

**Cost.** A call that really ends its process without a trace, with SIGKILL or a native `_exit`, is no longer set aside. While its client
goes on sending it, or if it is a timer, it kills a worker after each hold. A correct call that meets eight kills or more waits
for over 30 s.

**Still open.** The guarantees say that a call which keeps crashing its worker is set aside. One that ends the process without a trace is not, as the cost above says.
`testing/known-bugs/call-without-a-trace-is-not-set-aside.py` shows it.

**Attacked.** An independent check tried Python calls that abort, cause a segmentation fault, or take memory without end. Each was
set aside after two crashes. One that called `os._exit` was not, and had killed seven workers after 40 s. Inside a function,
`os._exit` now ends the process with `abort`, which the worker sees, so that call is set aside again. The test is
`test_a_function_that_exits_without_a_trace_is_set_aside`.
