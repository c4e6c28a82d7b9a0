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

## An audit of the changelog

A program that follows the documents of commit cd38d0cb must keep working, or have its upgrade step in the changelog. Each change had added its own lines, and nothing had checked the whole. These checks compared that commit with ddd5a903.

| check | result |
|---|---|
| Every subcommand's `--help`: 836 options | Only the two of the Kafka watchdog are gone. Only the default of `--checkpoint-gap` changes what an old command does. |
| The old guide's Rust samples | All 13 pass. |
| The old Python tests, with the old guide's samples | 341 pass, and 29 fail. |
| Every line that the guide and the operations pages have lost, the clients' public names, and the Helm values | Read, and not run. No documented metric and no value was removed. |

Of the 29 failures, 23 show changes that the changelog now names. Three match an error's old words, and one calls a private function. Two start a process without `PYTHONPATH`, which the uninstalled package needed.
We left out the tests of the console, of sources and of slow checks, and those that run the checker. No old chart was upgraded.

About a dozen steps were missing, or stood among the fixes, where nobody who upgrades would look. Two would have hit most users. The old pages advise an alert on a checkpoint that is 5 s old, which a healthy cluster now often has.
And the chart starts two runners. One lost guard was not mentioned at all: `os.getpid()` in a Python function no longer aborts.

The changelog went from 7,600 words to 3,100, mostly by leaving the list of fixed bugs to [their own index](bugs/README.md). The README went from 2,250 to under 1,000.

A search of the sources for each name in the manual found none that was stale. Reading did: sizing still had redo logs and loaded every lost partition, and the lists in the language guides lacked actions, indexes and jobs. That is the lesson above once more.
