# Leads in the log that were ruled out

- **The journal returns nothing for a purged range, which `openraft` forbids.** In 0.10.2 only replication makes that read, and `try_purge_log` postpones a purge of any range that replication may read. It also takes an empty result for a heartbeat. This was only read.
- **A topic's shared consumer on Kafka outlives its last reader.** It does so by a second at most. An idle consumer gives an empty batch every second, and `pass_on` ends when nobody receives that. This was only read.

Two others were real: a full ledger served expired events again ([K7](K7.md)), and the remedy for two lost disks uses positions again ([W114](W114.md)).

These are unsettled:

- **`all_nodes_crash_and_the_leader_returns_empty` once timed out,** at a load average over 160, although Kafka had been healthy for 35 s. Its check needs three answers in a row, each within 1 s, which a starved broker may never give. That is a guess, and the test is unchanged.
- **The test of `accept-loss` once failed,** and its output was not kept. We guessed that the command judges by an old checkpoint, and changed that. A test with 50,000 control records passed without the change too, since every command first reads the whole control log. The change is undone.
- **A leader that is starved of CPU** cut throughput about tenfold for as long as that lasted, in one independent check. Commits went on. A leader hands over only if its disk is slow or clients cannot reach it.
- **After two replacements of one seat,** an outdated `--replicas` or a leftover `--replaces` may shut out its holder. This was not tried.
