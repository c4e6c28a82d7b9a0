# K21: files and addresses that do not name their cluster

**Found.** The journal admitted it, in [W29](W29.md), [L7](L7.md) and [B19](B19.md).

**Seen.** Snapshot objects and log files of earlier builds can pass for another cluster's. A program that reads a stale `cluster.json` itself can call another cluster.

**Cause.** Neither those files nor a gateway's address says which cluster it belongs to.

**Fix.** A process reads all of an old snapshot object once before it uses any part, and compares it with its manifest's checksum (`unsalted.rs`). The scrub repeats that in each round. Refusing every mismatch would let one flipped bit cost the whole object.
So it counts as another cluster's only if all its blocks are intact. The two benchmarks, which read `cluster.json` themselves, now check that its cluster runs, as the commands do.

**Test.** `another_clusters_object_is_refused_and_a_damaged_one_of_ours_is_not` fails without the fix. The benchmarks' check has no test of its own.

**Cost.** Until compaction has replaced the objects of format 10, each process reads those that it uses in full.

**Still open.** Each case has a test that is expected to fail.

- Log files of format 1 that were mixed up before their upgrade. Their bytes depend only on their records, so no reader can tell: `logs_of_format_1_refuse_files_that_were_mixed_up_before`.
- A program of your own that reads `cluster.json` after a crash, while another cluster has its ports. A gateway's address is a host and a port, and a call need name nothing else, so the other cluster sees a valid call: `the_address_of_a_crashed_cluster_does_not_lead_to_another`. Separate credentials rule it out.
