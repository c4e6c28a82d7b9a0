# W2: kills from outside aborted a correct call

**How it showed.** The only worker was killed four times while a correct call of 0.3 s ran. The call was then aborted with
`set_aside`, finally, and a correct timer never ran.

**Cause.** Three kills during isolated retries counted as proof against the call.

**Fix.** Only a hang, a crash or too much memory during an isolated retry sets a call aside, since the worker sees those itself. A
call whose workers keep being killed is held instead: it gets `retry` and leaves its ID unused, and a timer stays due. The hold
begins at 2.5 s and doubles up to 160 s, so that other calls commit between its tries.

A call that ends the process itself now leaves evidence. Before its first isolated retry, the engine's thread gets a seccomp filter that turns its own `_exit`, and a SIGKILL to its own process, into a signal that the worker handles as a crash.
The other signals that end a process get a handler too, which checks that the process sent them itself. The filter also traps those if they are sent to the whole process, since another thread would get them. Nothing outside can set either off, and a worker that has had no isolated retry has neither.

A crash on another thread is evidence too, but only if it is the call's doing. Threads inherit a mark from the thread that starts them, in their timer slack, and each isolated retry has a mark of its own.
A thread that the retry started counts as the call. A crash of any other thread during the retry ends the process at once, and counts as a kill.
During a usual run, a crash of any of the application's threads is reported, since that only leads to an isolated retry. The runtime's threads have a mark too, and their crashes are never reported.

**Test.** `kills_never_set_a_call_aside_but_hold_it_for_longer_however_often_each_is_reported`, and two tests with real kills in
`testing/apps/rogue/tests/containment/bad_calls.rs`. The simulator kills workers four times during some calls, and those must get
their right answers. `calls_that_end_their_process_without_a_trace_are_set_aside` has SIGKILL, `_exit`, SIGALRM, and a SIGABRT to the whole process.
The three tests after it crash other threads, and so does `test_a_function_whose_native_thread_crashes_is_set_aside` in Python.

**Cost.** A call that ends its process in one of those ways stops three workers before it is set aside. A correct call that meets eight kills or more waits for over 30 s.
After an isolated retry, the engine's thread and the programs that it starts cannot gain privileges.
A step that runs calls makes two more system calls.

**Limits.** A call that has another process kill its worker is held and never set aside, since that is a kill from outside in every respect that a worker can observe. So is one that makes the system call without the C library, or runs where seccomp is forbidden, which the worker logs.

**Still open.** A call whose job crashes a thread that was there before it, such as one of a library's pool, is held and never set aside. `testing/known-bugs/crash-in-a-pool-is-not-set-aside.py` shows it.
Suspending that thread, and blaming a call that then waits for it, was tried and undone: see below. A worker cannot tell whose job a thread was running.
No rule can do better. Take one application whose call wakes an old thread with a bad job, and another whose correct call wakes an old thread that is broken by itself. In both, the call writes to memory and waits, and the thread crashes.
The worker sees the same in each, however often it tries. The second call must get `retry`, so the first does too.

The kernel runs no handler for a fault on a thread that blocks its signal, or that has overflowed its stack and has no second one. Only Rust's own threads in a Rust program have a second.
The process then ends as if it had been killed, so the call is held and never set aside, and each later try stops another worker. Its exit status would not tell whose thread it was, and some of the runtime's threads block signals too.
What the worker could note beforehand, that the retry has such a thread, is also true of a correct call that is killed from outside. Only a second process that traces the worker's threads would see the fault and its thread.
That has not been tried. It would stand between the engine's thread and every signal, and many containers forbid it, while the call now gets no wrong answer.
`testing/known-bugs/crash-without-a-handler-is-not-set-aside.py` shows it.

**Attacked.** An independent check tried Python calls that abort, cause a segmentation fault, or take memory without end. Each was
set aside after two crashes. One that called `os._exit` was not, and had killed seven workers after 40 s. Inside a function,
`os._exit` now ends the process with `abort`, which the worker sees, so that call is set aside again. The test is
`test_a_function_that_exits_without_a_trace_is_set_aside`.
A later check sent SIGKILL, SIGTERM, SIGSYS, SIGHUP and SIGALRM from outside during a correct call's isolated retries, and SIGABRT and SIGUSR1 during its other runs. None counted as a crash, and the call committed once.
Only one thread of the worker had the filter. That a forbidden seccomp only leads to a warning was read, and not run.

A third check gave a library a background thread that crashed while it held the library's lock. A correct call that needed the lock was set aside within 7 s, because the first fix for other threads blamed a call that waited for any crashed thread of the application.
That wrong answer is worse than a bad call that is only held, so that half of the fix was undone. The correct call now gets `retry`, and commits once the crashes end. `crashes_of_threads_that_may_not_be_the_calls_count_as_kills` has the case.
Detached threads that crashed after their calls had committed set no other call aside. Where `prctl` refused or ignored a change of the timer slack, crashes of other threads only counted as kills.
A fourth check attacked that undoing. A Python thread from before the call held a lock that a correct call needed, and ended the process in six ways, with and without the interpreter's lock, through two isolated retries. Each time the call committed once, after the crashes had ended.
