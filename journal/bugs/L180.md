# L180: b852ea0f took this build's first append for damage, on all three replicas

**Found** behind [H180](H180.md), in a replicated cluster that had crashed under b852ea0f.

**Seen.** The new `up` started, found that it could not replay, and ran the old program. Each of its replicas said `entry 2159 fails its checksum`, one set its data aside, and the log had no leader when we stopped after three minutes.
We did not try to save that folder. No release had this.

**Cause.** A gateway of another version takes no calls, but it does append probes. Every append was an entry of the new kind that fills several shards, and b852ea0f takes an entry that it cannot decode for damage.

**Fix.** An append of one record is stored as before. Only calls are divided among shards, and a gateway takes none until its own version has taken over.

**Test.** `an_append_to_one_shard_is_stored_as_earlier_releases_stored_it`. The whole case needs the old program, and was run by hand.

**Limits.** The folder's format number was not raised for the new kind of entry. So b852ea0f does not refuse a log that has one, but finds it damaged. The changelog says that there is no way back.
