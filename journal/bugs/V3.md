# V3: a revoked token worked again after a power cut

**How it showed.** `token revoke` exited 0, the machine lost power, and the token was accepted again.

**Cause.** The new `tokens.json` was synced and renamed, but its folder was not synced.

**Fix.** It is replaced through the crate `disk`, like every other file of a command: see [L19](L19.md).

**Test.** `no_command_is_undone_by_a_power_cut`, in `examples/larkspur/tests/cluster/power_cuts.rs`, runs each command on a loop device, and compares the files with those on a copy of the device.

**Cost.** None.

**Attacked.** An independent check tried to find, by reading only, a command that still writes, renames or removes a lasting file without the crate `disk`. It found none but `new`, which writes source files.
