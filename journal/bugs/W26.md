# W26: a module in a zip file was not in the version

**How it showed.** A Python application imported a module of its own from a zip file, or from a folder named `site-packages`. After an edit the version was the same, so `upgrade` did nothing and a replay differed.

**Cause.** Such a module passed for a library's, and the version left libraries out.

**Fix.** The version has each library's release ([W5](W5.md)), and a hash of every imported source file that its release does not list with those bytes. That includes a library that was edited in place.

**Test.** `test_a_module_in_an_archive_or_among_libraries_is_in_the_version`, in `python/tests/test_sources.py`.

**Cost.** Loading reads the imported files of libraries once more.

**Limits.** These modules are not copied, so a worker that restarts after an edit waits for the upgrade.

**Attacked.** An independent check ran the original case, which holds. Of its side notes, `ssl.RAND_bytes` and `resource.getrusage` now abort. `os.getpid` and a log record's time are open under [W5](W5.md), and the type of a default is a limit of [W15](W15.md).
