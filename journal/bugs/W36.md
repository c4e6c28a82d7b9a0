# W36: which data files exist is not in a Python version

**How it showed.** An independent check gave an application a result that depended only on the names in a folder, or on whether a file existed. After a file was added, `upgrade` said that the cluster already ran this version, and the old result stayed.
With `exists()`, a restarted worker saw the new file, and its replay differed. A file that was opened with `"r+"`, or read by a subprocess, was missed too.

**Cause.** The version has only the contents of the files that the process itself opens for reading ([W5](W5.md)).

**Tried.** Putting each listing that can reach a function into the version. A listing has all of a folder's names, also those that `glob` then drops.
So an application that loaded `*.json` from its own folder, and kept its log there, got another version at its second start, and `up` refused it. Any new file beside it changed the version too. That is worse than the bug, so it was left out.

**Still open.** All of the above. `test_which_data_files_exist_is_in_the_version`, in `python/tests/test_sources.py`, is expected to fail. Read the file, or raise `__version__`.
