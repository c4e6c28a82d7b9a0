# W150: a copy of a running cluster's folder answers reads from its original

**Found** by an independent check of the operator's tools, on real processes. Commit fb3f8a36 has it too.

**Seen.** The folder of a running `up` was copied at one instant, and started on other ports of the same machine. For about 3 s, before it had written `cluster.json`, the copy's gateway answered reads with a deposit that only the original had. The original came to no harm.

**Cause.** By reading: the newest view in the copy's log names the original's live workers, and both have one secret. The copy's gateway follows that view until its coordinator replaces it. A restore avoids this with a view that has no members.

**Options.** We built the third, and worked out the others on paper.

1. *A token that a log draws when it starts.* Every node would have to learn it again after each restart or election of the log, before it could dial a worker.
2. *A gateway waits for a new cut before it follows a view.* The copy's workers and log replicas could still dial the original's.
3. *Nodes that `up` has started for two different folders refuse each other.*

**Fix.** `up` gives its nodes the device and the inode of their folder of logs, and both ends of a link send that with their protocol's number. Commands, and nodes that were started by hand, send 0 and meet anyone.

**Test.** `the_nodes_of_two_folders_refuse_each_other`. The script that showed the case on real processes failed in one run before, held in 3 of 3 after, and is gone.
`up_gives_the_nodes_of_a_copy_another_number_than_those_of_its_original` reads the numbers of real nodes.

**Cost.** Eight bytes for each connection.

**Limits.** A deployed cluster has no such folder. Copy one with `backup` and `restore`, or keep the copy off the original's network.
