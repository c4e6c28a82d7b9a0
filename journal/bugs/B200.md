# B200: a worker does not count its helpers' memory, or clear them away when it restarts

**Found** by [the check of slow functions](../slow-functions-check.md).

**Seen.** After two Python workers had each restarted themselves twice for bad calls, they had nine children that had ended and were never waited for. Each holds a process ID until its worker ends.
By reading, `--memory-limit` counts only the worker's own process. The smallest Python helper took 55 MB, and each of the eight may grow by `--call-memory`. What a function leaks in the last helper stays for as long as the worker runs.

**Cause.** `replace_process` executes the program again, which forgets its children. The memory watch is older than helpers.

**Still open.** All of it. The worker should wait for its helpers before it executes itself, and count them against its limit.
