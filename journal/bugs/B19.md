# B19: `--dir` of a crashed cluster led to another cluster

**How it showed.** An independent check killed `up` and its nodes, and started another cluster on the same ports, as the default ones make likely. `call --dir` with the first folder then committed in the second cluster, and `upgrade --dir` reported on it.

**Cause.** A crash leaves `cluster.json` behind, and the commands believed it.

**Fix.** The commands of an application use `cluster.json` only while `up` holds that folder's lock, or a node still writes to its logs. Otherwise they say that no cluster is running there. That also covers a copy of a running cluster's folder.

**Test.** `a_folder_in_which_nothing_runs_does_not_lead_to_another_cluster`, in `examples/larkspur/tests/cluster/up.rs`.

**Cost.** None.

**Limits.** A gateway's address does not name a cluster. A program that reads `cluster.json` itself, as the benchmarks do, reaches whatever listens there. Give each cluster its own credentials to rule that out.

**Attacked.** An independent check gave the folder as a relative path and through a symbolic link, with `up` running, frozen and killed, and with every node started again by hand. Each call committed. With all processes dead it was refused. Another user cannot read the folder at all.
