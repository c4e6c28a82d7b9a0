# W5: edited source ran under the old version

**How it showed.** A file was edited before `upgrade`. A function that imported it late ran the new code, and then neither file could recover the cluster. A worker that restarted itself came back as another version, and commits stopped.

**Cause.** Files were read whenever Python got to them.

**Fix.** A process reads the application's files once, and imports them from memory. After loading, a file of the application that is not among them cannot be imported.
A worker keeps the bytes in a memory file that outlasts its own restart. `up` and `upgrade` write them to `DIR/sources`, and the nodes' commands name that copy.

**Test.** `test_a_cluster_keeps_its_code_until_it_is_upgraded` and `test_a_worker_restarts_itself_with_the_code_that_it_had`, in `python/tests/test_sources.py`.

**Cost.** The commands in `cluster.json` have one more word, `--sources=FILE`. A module that is imported in a way that the source does not show, such as through `exec`, is not found unless something else imports it.

**Still open.** Data files and compiled modules are not source, and are not copied. The guide says to raise `__version__` for a data file. A compiled module is in the version, like a Rust program, so a worker that restarts with another one waits and runs nothing.
`testing/known-bugs/edited-data-file-stops-a-recovery.py` shows the case of a data file.

**Attacked.** An independent check tried files that are loaded by path, which were not in the copy. They are now, and a node that starts from the copy reads them from there (`test_a_cluster_keeps_a_file_that_was_loaded_by_its_path`).
