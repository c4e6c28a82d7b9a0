# W150: a copy of a running cluster's folder answers reads from its original

**Found** by an independent check of the operator's tools, on real processes. Commit fb3f8a36 has it too.

**Seen.** The folder of a running `up` was copied at one instant, and started on other ports of the same machine. For about 3 s, before it had written `cluster.json`, the copy's gateway answered reads with a deposit that only the original had. The original came to no harm.

**Cause.** By reading: the newest view in the copy's log names the original's live workers, and both have one secret. The copy's gateway follows that view until its coordinator replaces it. A restore avoids this with a view that has no members.

**Fix.** None was built. A gateway and a worker cannot tell that they read two copies of one log, so the links' handshake would need a token that a log draws when it starts. That changes the protocol.
Until then, send nothing to a copy before `up` says that it is ready, or restore a backup instead.

**Test.** `testing/known-bugs/copy-of-a-running-folder-reads-its-original.py` is expected to fail.

**Cost.** None.
