# The documents

## The problem

The documents had the same fault as [the code's vocabulary](words.md). Their sentences were short but compressed, and used our own words for standard things. They had no worked example of
a repair, and did not name the systems that the design comes from.

## The rewrite

Commit 0dcfbfa rewrote the README and most of `docs/` for an engineer who has read nothing else and is in a hurry. It split the one long page on operations by task, and added an index,
a glossary, [a worked repair](../docs/internals/commit.md#a-worked-example) that runs as a test, and [prior work](../docs/internals/prior-work.md). Old figures moved to [the journal](earlier-figures.md).
The test command now checks every relative link and anchor.

## An independent reading

An author cannot tell which of their own sentences are hard. So a reader who had not seen the project read every page at commit e78406c, without the code, and marked 206 places:

| kind | marks |
|---|--:|
| A sentence had to be read twice. | 115 |
| A page did not know of a newer feature. | 44 |
| A word was used before it was explained. | 31 |
| Two pages seemed to contradict each other. | 16 |

Three marks proved to be no defect. The pages with the most marks were those on the Rust API, backups, events and guarantees. These were wrong in substance:

- **Sorted maps** said that iterating over a map in Python "has no limit". It meant that such a loop gives no limit, and so aborts.
- **Guarantees** had no promise about timers or restores, and said that a purge keeps all events, although `--events` drops them.
- **Troubleshooting** blamed a single entity for any overload in which the workers were not all completely busy. It forgot the log. For a corrupt log record it said "restore the log", although no backup has the log.
- **Metrics** said that an idle cluster takes no checkpoints. It takes one every 30 s.
- **Sizing** left sorted maps out of its estimate of memory, and events out of Kafka's disk.
- **Events** said that the clients give each event an `id`. The TypeScript client does not.
- **Monitoring** had no alert for a failed timer, which is never tried again.
- **Upgrades** still described the procedure from before the handover.
- **The README** mentioned none of timers, events, deletion, sorted maps, backups, export, named tokens, TypeScript and containers.

The reader also ran the operations pages' commands on a small cluster with the embedded log and a folder: scaling, backup, restore, export, purge, certificates, tokens, separate nodes, a webhook, and the present
upgrade procedures. All worked, and every option that those pages name for the runtime exists. The commands for Kafka, Ceph, Docker and Kubernetes were not part of this reading.

## What we learned

Each new feature got a page of its own, but the lists on older pages were not updated: abort codes, limits, alerts, sizing and promises. A new feature should check each of those.

This was a single reading, and the same reader made the corrections. Nobody has read the corrected pages in the same way.
