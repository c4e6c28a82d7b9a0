# W173: a set-up with its flag in a library aborts only once

**Found** by the author of [the rule for globals](../globals.md#the-rule-any-change-aborts), and seen again in [its check](../rules-check.md).

**Seen.** `library.once(lambda: TAXES.update(vat=19))` keeps its flag in the library's module. The first call aborted and named `TAXES`. The next two committed with the table empty. Commit b852ea0f [noticed that](W115.md).

**Cause.** The table is undone, and the flag is not watched.

**Still open.** No fix was tried. Only a new process puts such a flag back, and a restart after each refused change would let any client of a faulty application stall the cluster.
