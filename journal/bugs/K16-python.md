# K16: what a Python version does not cover

**Found** by a review of the documents' caveats.

**Seen.** Two loads of one application share a version, although C code found a file in one and not in the other. The same holds for what loading fetches over the network.

**Cause.** The bundle learns of reads through Python's own functions and audit events.

**Fix.** The version now has the hash of each shared library of the application's own that loading has mapped, whether `ctypes`, an extension or another library asked for it. The kernel lists those.

**Cost.** An application with such a library gets a new version. Nodes on different platforms must declare it `per-node`.
`up` has no copy of the library. So after a rebuild and a crash it refuses to start, until the earlier one is back or the operator accepts the new version.

**Still open.** The system's libraries, what C code reads and what loading fetches are not in the version. Nor is a library in a temporary or a hidden folder, where compilers put what they make while loading, or one that a function is the first to load.
A version must differ if results can, and must not differ between correct workers. One file, fetch or patch of `libc` decides a fee in one program and a log line in another, and which it is cannot be decided. These were considered:

| option | why not |
|---|---|
| Hash the system's libraries too. | Each security patch would make a restarted worker refuse its cluster. After a patch and a reboot of all machines, no worker could replay the log. |
| Hash the values of the loaded globals, as the attempt at [K11](K11.md) found them. | They hold per-node settings too, such as a log level, so correct workers would refuse each other. |
| Refuse connections while loading. | The guide allows them, and an action's pool or an error reporter connects then. It would not cover C code. |
| Trace the process's system calls. | That needs rights which containers often lack, and cannot tell a table of fees from a locale. |

An answered call is never run again ([W40](W40.md)), so no reply changes. But two workers may answer like calls differently.

**Test.** `test_the_applications_own_shared_libraries_are_in_the_version` in `python/tests/test_unseen_inputs.py`. The test before it is expected to fail.
