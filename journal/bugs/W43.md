# W43: a flag file split one version

**How it showed.** A fee depended on whether a file existed. The file was added and one worker restarted. The cluster then charged the fee on 71 keys and not on 29.

**Cause.** [W36](W36.md).

**Fix.** Whether a file exists is answered from [the bundle](../python-bundle.md). A worker that starts from the copy sees what the others saw, and one that starts from the files has another version.

**Test.** `test_which_data_files_exist_is_in_the_version` and `test_a_copy_loads_alike_from_any_folder_and_without_the_environment`, in `python/tests/test_bundle.py`.
