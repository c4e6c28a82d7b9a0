# What the fixes since fb3f8a36 cost the sale

Commit fb3f8a36 and the code with the first fixes ran in turns, three times each, on a quiet machine of 32 cores. The cluster had 12 workers, one log replica and a folder as its store.
The sale had a million fans, at 250,000 calls a second for 30 s. `all-buy` was then offered a million a second for 5 s.

| | fb3f8a36 | with the fixes |
|---|---|---|
| the sale's p50, ms | 9.5, 9.1, 9.1 | 9.2, 9.5, 9.0 |
| the sale's p99, ms | 20.5, 17.1, 17.3 | 17.1, 19.8, 17.8 |
| the workers' cores in the sale | 8.7, 8.4, 8.3 | 8.5, 8.4, 8.3 |
| `all-buy`, thousand commits a second | 590, 661, 707 | 689, 658, 704 |

No difference shows. Python, tokens, the replicated log and Ceph were not measured.
