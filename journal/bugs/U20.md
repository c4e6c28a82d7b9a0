# U20: a command could die of SIGSEGV after it had done its work

**Found** by CI, once. `upgrade --check` printed its answer, and then ended with signal 11. There was no core file.

**Seen.** 1,329 more runs of that command passed, and so did 14,000 runtimes that a small program started and ended. We first suspected mimalloc's and Python's clean-up of threads, and gave those more time before the exit, in vain.

**Cause.** Tokio's `shutdown_background` tells its threads to exit, and then detaches them. glibc 2.36's `pthread_detach` marks a thread as detached, and two instructions later reads that thread's descriptor, which lies on its stack (glibc's bug 19951).
If the caller loses its core in between, the thread exits and frees its stack, and the next one to exit unmaps it. Our stacks of 64 MB never fit glibc's cache of 40 MB, so that happens at once.

A preloaded library that pauses for 50 ms after that one instruction, in the twelfth call, made 94 of 128 runs die in the same way. That shows the mechanism, but cannot prove that CI met this one.

**Fix.** Commands, workers and runners end their runtimes on another thread, which joins all threads and detaches none.

**Test.** Clippy refuses both of Tokio's calls in `crates/node`. With the pause, all of 125 runs pass.

**Cost.** A process with a stuck thread ends 100 ms later.
