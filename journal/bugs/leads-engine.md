# Leads and caveats of the engine

Apart from the fixes that they link to, these come from reading, and nothing was run.

| lead | finding |
|---|---|
| A waiting action is called refused after a restore | True: [W72](W72.md) |
| An entity with only a dropped map vanishes from a rebuilt index | Ended by [W58](W58.md), whose test has such entities |
| `jobs cancel` changes nothing while the continuation is stuck | Ended by [W61](W61.md) |
| A job's empty key gets no event on `failed_timers` | True, since no timer can be set for it. Its lane now emits the event, as `a_key_that_is_listed_twice_is_called_once_and_an_empty_one_aborts` checks |
| Actions without a continuation were not traced | Not explained. Such an action leaves its queue only with a result, or when an operator gives it up |
| Reruns and a job's calls use up the timers' reserve for blocked topics | True. Each run that emits is charged, also if it is then deferred, and a job's calls are timers. So the reserve of [B20](B20.md) can end early. Only timers and calls of jobs that emit to a blocked topic then wait |

The caveats have files of their own: [statics](K11-rust.md), [meanings](K12.md), [older builds](K13.md) and [casts](K15.md).
