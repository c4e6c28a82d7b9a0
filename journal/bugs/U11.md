# U11: nothing committed after a second crash

**How it showed.** The three bundled Kafka brokers crashed twice, and each time one came back with a flipped bit in a topic's ID. In one run, at a load average near 300,
nothing was lost, but no call committed within 45 s of the second restart. The cause was not found.

**Verdict.** It does not show on the replicated log, which `--replicated` now starts instead of Kafka. `testing/known-bugs/log-recovers-from-two-crashes.py` of commit ddd5a903 takes the same course,
with the same limit. In its second round, the damaged replica returns with one that is behind, and the only good one returns 25 s later.
The log has no topic IDs, so the bit is flipped in one of the files that say who a replica is and how it voted. These are all the runs, of a debug build on 32 busy cores.

| damaged file | load average at the start | first commit after the first restart | after the second | committed calls, all found again |
|---|--:|--:|--:|--:|
| `identity` | 171 | 0.5 s | 0.7 s | 13,049 |
| `nonce` | 69 | 0.7 s | 0.8 s | 13,295 |
| `vote` | 174 | 0.5 s | 0.7 s | 6,732 |

**Test.** `nothing_is_lost_to_a_crash_of_all_and_damage_to_any_file_of_the_leader` crashes one log sixteen times in a row, damages a file each time, and requires appends to resume.

**On Kafka again.** We ran the first case once more on commit 34ad6f78, at a load average of about 100. Calls committed after both crashes, and all 2,930 committed ones were found.

**Limits.** Three runs cannot exclude a rare stall, and the one on Kafka stays unexplained.
