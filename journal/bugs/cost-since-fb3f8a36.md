# What the fixes since fb3f8a36 cost the sale

Commits fb3f8a36 and bc76a21c ran in turns, three times each, on a quiet machine of 32 cores that also made the load. Every run had a million fans, and passed its check.

| cluster and load | figure | fb3f8a36 | bc76a21c |
|---|---|---|---|
| Rust, 12 workers, one log replica, a folder: the sale at 250,000 a second for 30 s | p50, ms | 9.6, 9.2, 9.3 | 9.7, 10.1, 10.0 |
| | p99, ms | 19.7, 18.7, 99.0 | 18.4, 18.9, 18.1 |
| the same: `all-buy`, offered a million a second for 5 s | thousand commits a second | 585, 684, 728 | 695, 682, 677 |
| the same sale on three log replicas and Ceph | p50, ms | 11.4, 10.7, 10.4 | 11.5, 12.2, 11.6 |
| | p99, ms | 24.7, 22.0, 57.5 | 25.1, 26.4, 24.2 |
| Python, 20 workers, four gateways: the sale at 100,000 a second for 8 s | p50, ms | 10.5, 11.0, 11.3 | 13.1, 13.1, 14.7 |
| | p99, ms | 15.5, 44.5, 17.2 | 18.4, 18.7, 23.4 |
| the same: `all-buy`, offered 500,000 a second for 3 s | thousand commits a second | 284, 292, 302 | 261, 259, 249 |

The median call takes 8 to 9% longer in Rust, and 20% longer in Python. Python's peak is 11% lower, and Rust's is the same.

No fix was timed by itself. [H23](H23.md) adds a step to every epoch, which took about 30% more time on a network when it was last measured. The Rust sale on one replica showed no cost before that fix and its neighbours: its p50 was 9.2, 9.5 and 9.0 ms, against 9.5, 9.1 and 9.1.
Python also pays for checking passed values ([W52](W52.md)) and for watching its modules ([K11](K11.md)). Tokens and separate machines were not measured.
