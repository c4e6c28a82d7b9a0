# L180: b852ea0f took this build's first append for damage, on all three replicas

**Found** behind [H180](H180.md), in a replicated cluster that had crashed under b852ea0f.

**Seen.** The new `up` started, found that it could not replay, and ran the old program. Each of its replicas said `entry 2159 fails its checksum`, one set its data aside, and the log had no leader when we stopped after three minutes.
We did not try to save that folder. No release had this.

**Cause.** A gateway of another version appends probes. Every append was an entry of the new kind that fills several shards, and b852ea0f takes an entry that it cannot decode for damage.

**Fix.** An append of one record is stored as before. A gateway divides calls among shards only once the cluster has run its version.
A replica raises its folder's format to 4 before it stores the first divided append, so b852ea0f refuses the folder from then on, and changes nothing. Raising it at the start would have shut out the old program's recovery.

Our first fix assumed that a gateway of another version takes no calls. It only reports that it is not ready, so clients that kept sending still spoiled the log. The first run with the new format showed that.

**Test.** `an_append_to_one_shard_is_stored_as_earlier_releases_stored_it`, `an_append_stays_whole_until_the_cluster_has_run_this_version` and `commit_b852ea0f_is_shut_out_from_the_first_append_to_several_shards_on`.
The whole case needs the old program, and was run by hand, with one checked load going on through the upgrade: after a drain, and after a crash, a start of the new nodes and a recovery by the old ones. The old replicas then refused the log, and its files were unchanged.
