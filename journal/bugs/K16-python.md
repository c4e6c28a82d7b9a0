# K16: what a Python version does not cover

**Found** by a review of the documents' caveats.

**Seen.** Two loads of one application share a version, although C code found a file in one and not in the other. The same holds for what loading fetches over the network.

**Cause.** The bundle learns of reads through Python's own functions and audit events.

**Still open.** No fix was built. These were considered:

| option | why not |
|---|---|
| Hash the values of the loaded globals, as the attempt at [K11](K11.md) found them. | They hold per-node settings too, such as a log level, so correct workers would refuse each other. |
| Refuse connections while loading. | The guide allows them, and an action's pool or an error reporter connects then. It would not cover C code. |
| Trace the process's system calls. | That needs rights which containers often lack, and cannot tell a table of fees from a locale. |

An answered call is never run again ([W40](W40.md)), so no reply changes. But two workers may answer like calls differently.

**Test.** `python/tests/test_unseen_inputs.py` is expected to fail.
