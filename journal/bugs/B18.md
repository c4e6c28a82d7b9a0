# B18: A signal to the process group of `up` leaves no last checkpoint

**How it showed.** Without a terminal on its input, `up` was stopped by a signal to its process group, as `timeout` or `kill %1` in a script sends. It took no last checkpoint, so the next `up` refused an edited application.

**Cause.** Only with a terminal do the nodes get process groups of their own. Otherwise the signal ends the log at once. They are left in the group so that killing or freezing it does the same to them.

**Fix.** The cluster still stops as in a crash, but that now costs only time. `up` [keeps a copy of the old build](../executable-version.md#keeping-the-old-build), recovers with it, and then starts the edited application.

**Test.** `a_new_version_follows_a_signal_to_every_process`. It replaces a script that asked for a call to commit after the signal, as a sign that a last checkpoint was still possible. That is still not so, and is no longer needed.

**Tried and undone.** The nodes got a process group of their own. A shell stayed in the group of `up`, and if that one was killed, a second shell killed the nodes' group.

**Attacked.** An independent check found that this broke cases which had worked, and which are worse than the bug:

- SIGSTOP to the group of `up` froze only `up`, and calls went on committing. A script that freezes the group to copy the folder would get a torn copy, with no error. No process can pass on SIGSTOP.
- Killing only `up` while a node was frozen ended that node. The kernel sends SIGHUP to a group with a stopped member when it loses its parent.
- `up` had two children that were no nodes, and SIGKILL to its group reached the nodes only by way of those.
