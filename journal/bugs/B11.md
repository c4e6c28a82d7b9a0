# B11: `scale` never returned if the leaving worker restarted itself

**How it showed.** A bad call restarted the worker that `scale` was removing. It joined again, and this and every later `scale` failed.

**Cause.** A worker restarts under the same process ID, and the new program knew nothing of the SIGTERM.

**Fix.** A worker that has been told to stop ends instead of restarting, under any supervisor. `up` also repeats the signal until the worker has gone, which covers a signal that arrives just before a restart.

**Test.** `a_leaving_worker_that_restarts_itself_is_told_again` covers `up`'s part.

**Cost.** Such a worker ends by SIGKILL, and not with status 0.

**Attacked.** An independent check tried, by reading only, whether the repeated signal restarts or cuts short a worker's wait. It does neither. A leaving worker that ends is not restarted, which matters if the others lack the memory: see [H7](H7.md).
