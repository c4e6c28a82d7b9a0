# U17: two of Larkspur's tests could be disturbed from outside

**Found** by reading. Neither has failed in a full run.

**`no_command_is_undone_by_a_power_cut`** mounts a copy of a disk after each command, always from the same file. Other jobs of a full run start mount namespaces, and one that starts while a copy is mounted keeps it mounted. `mount` then reuses that loop device and its cache, so the test saw the old copy, and called later commands undone.
It now removes the file before each copy. With such a namespace started on purpose, it failed both runs before, and passed both after.

**`a_purge_fails_and_names_a_damaged_object`** damaged an object beside a running worker, and killed the worker afterwards. In between, the worker could store the value again, and the purge then rightly succeeded.
It now freezes the worker first. With a pause of 12 s before the kill, it failed before, and passes now. A pause of 2 s failed neither.

No assertion has changed.

**Cost.** None.
