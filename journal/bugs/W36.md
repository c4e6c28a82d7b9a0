# W36: which data files exist is not in a Python version

**How it showed.** An independent check gave an application a result that depended only on the names in a folder, or on whether a file existed. After a file was added, `upgrade` said that the cluster already ran this version, and the old result stayed.
With `exists()`, a restarted worker saw the new file, and its replay differed. A file that was opened with `"r+"`, or read by a subprocess, was missed too.

**Cause.** The version has only the contents of the files that the process itself opens for reading ([W5](W5.md)).

**Tried.** Putting each listing that can reach a function into the version. A listing has all of a folder's names, also those that `glob` then drops.
So an application that loaded `*.json` from its own folder, and kept its log there, got another version at its second start, and `up` refused it. Any new file beside it changed the version too. That is worse than the bug, so it was left out.

A second attempt watched what the application's own code called while it loaded: `exists`, `glob`, `listdir` and their kin. The names that such a search found in its folder counted, unless it then read one of them or wrote there. A file that was opened with `"r+"` counted by its contents.
That was taken back after the check below. Looking for a file that decides a result is the same call as looking after logs and locks, and a function that sets an application up often does both.
Keeping the answers in the copy is not enough. A node on a machine of its own has no copy after a crash, and an application that is told of a deleted file fails when it uses that.

**Left open at first.** All of the above, with a test that was expected to fail.

**Attacked.** An independent check ran 26 small applications against the second attempt. Ten got another version for a file that decided no result, where they had kept theirs before.
Six ran in a cluster, and four of those stopped: after a log was rotated, a log or an editor's backup was deleted, or a number was written to a lock file. A restarted worker then committed nothing, and `up` refused to recover from a crash.
`test_nor_are_the_logs_and_locks_that_it_looks_after` now guards against that.

**Closed.** Existence and listings are now answered from [the bundle](../python-bundle.md), whose hash is the version. Logs and locks are left out by name. A file that is opened with `"r+"`, or a program that the application runs, must be declared as per node. The tests are in `python/tests/test_bundle.py`.

In Rust, a file counts if it is [in the executable](../executable-version.md), as with `include_str!`. One that the program reads when it runs does not.
