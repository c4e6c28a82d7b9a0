# W5: edited source ran under the old version

**How it showed.** A file was edited before `upgrade`. A function that imported it late ran the new code, and then neither file could recover the cluster. A worker that restarted itself came back as another version, and commits stopped.

**Cause.** Files were read whenever Python got to them.

**Fix.** A process reads the application's files once, and imports them from memory. After loading, a file of the application that is not among them cannot be imported.
A worker keeps the bytes in a memory file that outlasts its own restart. `up` and `upgrade` write them to `DIR/sources`, and the nodes' commands name that copy.

**Test.** `test_a_cluster_keeps_its_code_until_it_is_upgraded` and `test_a_worker_restarts_itself_with_the_code_that_it_had`, in `python/tests/test_sources.py`.

**Cost.** The commands in `cluster.json` have one more word, `--sources=FILE`. A module that is imported in a way that the source does not show, such as through `exec`, is not found unless something else imports it.

**A second fix.** An edited data file changed the behaviour under the old version, and the next recovery stopped. Now the version and the copy have the files that the application reads while it loads (`_data_files.py`),
and the environment variables that its own modules read then (`_environment.py`). The version also has the releases of the libraries that it imports. A function's own code can no longer read the environment.
After a crash and an edit, `up` refuses before it replays anything, as for edited source, and `up --sources=FILE` recovers from the copy. The tests are at the end of `test_sources.py`, and in `test_io.py`.
An application with any of those gets a new version once, and again whenever one changes. All its nodes need the same libraries and variables. The copy may hold secrets, so only its owner can read it.

**Still open.** A Rust application's version does not cover its dependencies. Hashing `Cargo.lock` would change every version with each release of Epochwright, so that no release could replay another's log.
In Python it leaves out what would differ between healthy nodes: files in the system's folders, variables that a library reads, and the bytes of a library's compiled modules. It also misses a variable or a file that reaches a function only through a setting of Python's own library, such as the locale.
Of a copy or a listing of the whole environment, only the variables that the source names count, since the rest differs at every start. A case of `test_what_reaches_a_function_indirectly_is_in_the_version` shows that, and is expected to fail.
`os.getpid` and the like are not refused, since functions log them (`test_what_is_meant_for_a_log_cannot_become_a_result`).
Nothing stops IO in Rust or in a C extension, or a loop over a file that is already open. `testing/known-bugs/loop-over-an-open-file-is-not-refused.py` shows the last.

**Attacked.** An independent check tried files that are loaded by path, which were not in the copy. They are now, and a node that starts from the copy reads them from there (`test_a_cluster_keeps_a_file_that_was_loaded_by_its_path`).
A second check ran applications that read `HOSTNAME`, a log level or a password, or open a database for another part of the program. Each got a different version on each node or at each start, so its cluster would not form or recover.
Now only what can reach a function counts (`_influence.py`), and never the machine's own variables. Other files are not copied, unless their path is relative (`test_what_no_function_depends_on_is_not_in_the_version`).
An application that filled a cache had another version at its second start. A process that may have done so now loads it again, which doubles that start (`test_the_start_that_fills_a_cache_has_the_version_of_the_next`).
A third check ran 27 small applications, and found values that reached a function but not the version. They went through a variable that was later replaced or deleted, a `match`, a quoted annotation, a library that was imported twice, or a copy of the environment.
Loading also crashed on a module that replaces itself with an object without a `__dict__`. These are mended, and are cases of `test_what_reaches_a_function_indirectly_is_in_the_version`.
