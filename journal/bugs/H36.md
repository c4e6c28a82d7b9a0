# H36: a power cut emptied new certificates

**How it showed.** After `credentials` and a power cut, every certificate was an empty file, and no node could start. A renewal could destroy working certificates in the same way.

**Cause.** Certificates were overwritten in place, and never synced.

**Fix.** They are replaced atomically through the crate `disk`: see [L19](L19.md).

**Test.** `no_command_is_undone_by_a_power_cut`, in `examples/larkspur/tests/cluster/power_cuts.rs`, runs each command on a loop device, and compares the files with those on a copy of the device.

**Cost.** None.

**Attacked.** An independent check tried to find, by reading only, a command that still writes, renames or removes a lasting file without the crate `disk`. It found none but `new`, which writes source files.
