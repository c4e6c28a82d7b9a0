# The baseline

Commit **5f1856b** runs the whole path on Kafka and Ceph with the textbook rule: Aria, and ordered
locks for what conflicts. It is what [repair](commit-rule.md) and [the tuning](peak.md) are measured
against.

The highest rate with a p99 of 100 ms and no refusal, on 32 cores with `up --replicated --workers 8`.
Each is one search in trials of only 2 s, with the later commit's load generator. Every trial passed
its check.

| workload | calls a second | its p99 | a little more |
|---|--:|--:|---|
| `sale` | 676 | 60 ms | 382 ms at 1,000 |
| `all-buy`, one promoter | 957 | 70 ms | 559 ms at 2,000 |
| `all-buy`, 1,000 promoters | 107,634 | 95 ms | 216 ms at 112,399 |
| `transfer`, uniform | 87,812 | 91 ms | 113 ms at 91,700 |
| `transfer`, Zipf 0.99, tight funds | 957 | 53 ms | 106 ms at 1,000 |
| `best-available` | 957 | 61 ms | 1,018 ms at 1,000 |
| `floor` | 152 | 41 ms | 1,460 ms at 160 |

957 is the last step of a search below a failure at 1,000. Where that failure was a new cluster's
first trial, as for the skewed transfers, the true figure may be higher.

One shared entity costs a factor of a hundred, because each transaction that touches it takes steps
of its own. `floor` does not just slow down but collapses: offered 2,000 a second, it committed 153
calls in 44 s. That backlog spoiled the three searches that followed on the same cluster, so they and
`floor` were repeated on fresh ones.

Later it ran three times more at fixed rates, for 3 s each,
in alternation with PostgreSQL and commit 9f6cc99. `sale` had a
p99 of 73 to 109 ms at 700 a second, and 85 to 129 ms at 1,000. `all-buy` with one promoter had 99 to
169 ms at 1,000, and 175 to 315 ms at 1,500. So both limits lie near 700 to 1,000, and the table's
three digits say more than we know. [Longer runs](earlier-figures.md#in-alternation) came later still.
