# B17: a memory limit below 256 MiB is neither kept nor refused

**How it showed.** Two workers ran a sale, 300 MB of profiles and a kill. With limits of 192 and 128 MiB they stayed within them, but did not finish the loads. With 64 MiB they took 100.

**Cause.** A worker's code and buffers need memory before it holds any state. A limit below 512 MiB only gets a warning.

**Still open.** No fix has been tried. A worker should refuse such a limit when it starts, but a fault test relies on one to start a worker that is short of memory.
`testing/known-bugs/tiny-memory-limit-is-accepted.py` shows it.
