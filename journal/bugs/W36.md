# W36: which data files exist is not in a Python version

**How it showed.** An independent check gave an application a result that depended only on the names in a folder, or on whether a file existed. After a file was added, `upgrade` said that the cluster already ran this version, and the old result stayed.
With `exists()`, a restarted worker saw the new file, and its replay differed. A file that was opened with `"r+"`, or read by a subprocess, was missed too.

**Cause.** The version had only the contents of the files that the process itself opened for reading ([W5](W5.md)).

**Tried.** Putting each listing that can reach a function into the version. A listing has all of a folder's names, also those that `glob` then drops.
So an application that loaded `*.json` from its own folder, and kept its log there, got another version at its second start, and `up` refused it. Any new file beside it changed the version too. That is worse than the bug, so it was left out.

**Fix.** The second attempt watches what the application's own code calls while it loads: `exists`, `isfile`, `glob`, `iterdir`, `listdir`, `walk` and their kin (`_searches.py`).
If such a search in its own folder can reach a function, the names of the files that it finds are in the version. That is not so if it then reads one of them, since it has picked what it needs, or if it writes to that folder while it loads.
The copy has the answers of `exists`, so a restarted node gets the same ones. A file that is opened with `"r+"` counts by its contents, unless loading changes it. It is not copied, so a worker that restarts after an edit waits for the upgrade.

**Test.** `test_which_data_files_exist_is_in_the_version` and the one after it, and `test_a_copy_loads_alike_from_any_folder_and_without_the_environment`, in `python/tests/test_sources.py`.

**Cost.** An application that finds files without reading them gets a new version once. One that also writes in its folder while it loads is loaded twice at its first start.

**Still open.** The version misses folders, anything outside the application's folder, what a library or a subprocess looks for, and the other names in a listing that has code, or a file that is read or written.
Counting those would give ordinary applications a new version for each log or backup. Three cases of the first test are expected to fail. Read the file, or raise `__version__`.

**Attacked.** Only by the author of the fix, with applications that make their own folders, marks, logs, databases and temporary files. One that made a file and then asked about it had another version at its second start, which is mended.
