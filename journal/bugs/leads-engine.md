# Leads and caveats of the engine

Apart from the fixes that they link to, these come from reading, and nothing was run.

| lead | finding |
|---|---|
| A waiting action is called refused after a restore | True: [W72](W72.md) |
| An entity with only a dropped map vanishes from a rebuilt index | Ended by [W58](W58.md), whose test has such entities |
| `jobs cancel` changes nothing while the continuation is stuck | Ended by [W61](W61.md) |
| A job's empty key gets no event on `failed_timers` | True, and open. It is counted as aborted, with `bad_key`, but no timer is set for it |
| Actions without a continuation were not traced | Not explained. Such an action leaves its queue only with a result, or when an operator gives it up |

## Caveats that stay

- **K11, Rust's statics.** A static is ordinary memory, which any crate may write without passing through the runtime. Undoing that would take a copy of the process for each run, and would also undo the allocator and harmless caches. A macro sees only a path, and cannot tell a static from a constant.
- **K12, upgrades that change a meaning.** Once a field has been an `int`, its version has stored plain numbers of its own beside the enum's, and no byte tells them apart. Two members that swap their stored names under new names in the code have the same declaration as two that are only renamed. So no check of types can refuse the one and accept the other. An edited conversion could be noticed by recording its results, as indexes do. That was not tried.
- **K13, the first upgrade from an older build.** That build recorded nothing to compare with, and its program is not there to ask. The upgrade is refused where a value is ambiguous, and `same_types_as` is the author's word.
- **K15, `as`.** `self.random() as u8` drops bits on purpose, and is the same expression as a mistake. A macro could check the casts of its own block, but would break such programs, and would miss every helper. A dependency's checks cannot be probed without calling its code. Neither was tried.
