# A check of slow functions

Someone who had not written [the helpers](slow-functions.md) read them, and tried them on real processes. The machine's load was 50 to 250 on 32 cores, so the times are rough.

| promise | what was run | result |
|---|---|---|
| A helper changes no outcome. | Random Python calls and reads with lists, sorted maps, large values, indexes, timers, events, caches, additions and caught aborts. They were repeated in the order of their positions on a worker without helpers. Times had to rise with positions. | About 11,000 matched. A mix in which many came back to a changed list did not, until [W200](bugs/W200.md) was fixed. |
| Faults cost only time. | 5,092 of those while helpers and workers were killed, frozen and stopped. 1,050 increments in Rust under kills and freezes. The outside check of all promises, with 47 faults of workers. | Held. One Python call took 20 s, which was not explained. |
| Others are not delayed. | One client's quick Rust calls, beside calls, reads and callees of 20 and 600 ms. | A median of 8 to 11 ms, and 9 alone. Without helpers it was 27 to 1,200 ms. |
| Slow calls finish. | Python calls on a hot entity, after reading the time, over 5,000 entities, in a chain of 30, and in bursts. | All committed. |
| An endless call or read restarts no worker. | Ten at once, and one that hoards memory. | Held, except [after a busy entity or the time](bugs/B201.md). |
| A helper has its worker's code, and ends with it. | An edited file, an upgrade, SIGTERM and SIGKILL during a slow call. Modules that change their folder or environment. | Held. It has none of its worker's ports. [Ended ones stay](bugs/B200.md) after a worker restarts itself. |
| Bad code is contained. | The tests of bad calls and reads, with helpers turned on. | 19 passed. Six failed and one was stopped. By their code, those seven need the vice to strike a worker, which it then does not. |

**Reading found both wrong answers, and random calls did not.** Two mixes with calls that come back missed W200, since few of their calls came back to a changed list from another process. What helped was to list each thread-local variable and each repeated run, and to ask whether it relies on one process. That also gave [W201](bugs/W201.md).

**Not covered:** actions, jobs, end users and watches in helpers, the tests of poison and leaks with helpers on, a container's memory limit, and slow calls beside a full sale.
