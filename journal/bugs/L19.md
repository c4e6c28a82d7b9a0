# L19: a power cut undid finished commands

**How it showed.** After `export --to` had succeeded, a power cut left the previous export, or no file. It brought back a backup that `--keep` had removed, with purged data in it, and it could lose a restored folder.

**Cause.** Files were synced, but not the folders that hold their names. Six places replaced a file, each in its own way.

**Fix.** The crate `disk` creates, replaces and removes files and folders, and returns only when the change is synced. The commands and the folder store use it. An export through a symbolic link now also replaces its target only when complete, and a second export to the same file is refused while the first runs.

**Test.** `no_command_is_undone_by_a_power_cut`, in `examples/larkspur/tests/cluster/power_cuts.rs`, runs each command on a loop device, and compares the files with those on a copy of the device.

**Cost.** One more sync for each object that a folder store deletes, and for each cursor that a webhook saves.

**Attacked.** An independent check tried to find, by reading only, a command that still writes, renames or removes a lasting file without the crate `disk`. It found none but `new`, which writes source files.
