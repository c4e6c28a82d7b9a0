# W173: a set-up with its flag in a library aborts only once

**Found** by the author of [the rule for globals](../globals.md#the-rule-any-change-aborts), and seen again in [its check](../rules-check.md).

**Seen.** `library.once(lambda: TAXES.update(vat=19))` keeps its flag in the library's module. The first call aborted and named `TAXES`. The next two committed with the table empty. Commit b852ea0f [noticed that](W115.md).

**Cause.** The table is undone, and the flag is not watched.

**Still open.** We weighed these:

| option | why not |
|---|---|
| Restart the worker after each refused change. | Only a new process puts every flag back, but any client of a faulty application could then stall the cluster. |
| After an undo, abort that function on that worker for good. | Its sound calls would abort on one worker and commit on another, or in a replay. And other functions also find the table empty. |
| Keep the change, as b852ea0f did. | Later calls would see what an aborted one did, which is [K11](K11.md). |
| Also put libraries' modules back as they were loaded. | That takes back, in part, what they have rightly set up since. A copy from the function's start would slow every call. |
| Refuse an empty table at load. | A table that starts with one entry fails alike, and actions may fill an empty one. |

## Two attempts

A script copied the names and the top-level collections of eight libraries' modules, used each library once in an ordinary way, and compared. It stood in for a worker's stamps.

- **Abort on a change to a library's module too.** That refuses the first use of `pytz`, `babel` and Pydantic. `dateutil`, `jsonschema`, PyYAML, PyJWT and `packaging` changed nothing at that depth.
- **Put libraries back, but only after a refused change.** All eight then gave the same result again. But Pydantic lost a submodule that a sound function had imported, and `import pydantic.alias_generators` in that function was followed by an `AttributeError`.
  One faulty call would so break other functions, and only on one worker.

Neither reaches a flag in a library's class, closure or C code.

**Why no rule about the application's own state can do it.** The second call only reads the flag and the table, as a sound call may. On a fresh worker the same call sets the flag and aborts.
To end alike on both, either the flag must go back, or the first call must not set it. Both need the library's state to be watched, which is [K11](K11.md), or else a new process.
