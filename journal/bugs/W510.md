# W510: a function cannot catch the failed import of one of the application's modules

**Found** by [trying the refusal of first imports](../last-reading.md) on real processes.

**Seen.** A method had `try: import fast_fees`, with a fallback for an `ImportError`. That module was the application's own, and needed a library that was absent.
Each call aborted with `not_deterministic`, and was told to import the module at the top. The module's own error appeared nowhere.

**Cause.** `Sources._import_early` passes over a module that fails, and leaves the error to the function. Since [W172](W172.md), a function may not run a module's top level, so it gets the refusal instead.

**Still open.** Raising the first error again would mend it. That is not built. A module that does not exist still raises `ImportError`.
