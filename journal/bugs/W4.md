# W4: a module of the application's own package was not in its version

**How it showed.** After an edit to `bank/fees.py`, `upgrade` exited 0 and did nothing. The next replay ran the new code, and halted.

**Cause.** A module counted only if it was imported by a name that started in the main file's folder.

**Fix.** Every module that is not Python's or an installed library's counts, wherever it lies, and so does an installed package that defines an entity type.
The hash is made from the bytes that were compiled (`_sources.py`), and covers the modules' names. Cached bytecode is ignored, since it misses an edit that keeps a file's size and second.
Comments and docstrings count too if the application can see them, through `__doc__`, `traceback` or `inspect`.

**Test.** `test_every_source_file_is_in_the_version` and its neighbours in `python/tests/test_sources.py`.

**Cost.** The version of an application with several files changes once. Its files are compiled at every start.

**Attacked.** An independent check tried files that are loaded through `spec_from_file_location`, `runpy` and `exec`. None of them was in the version. Now every `.py` file of the application's that is read while it loads counts, with the modules that it imports
(`test_a_file_that_is_loaded_by_its_path_is_in_the_version` and the test after it).
