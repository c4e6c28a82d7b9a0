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

## After the fixes of full disks and of tokens

Commit 360cac0e ran in turns with fb3f8a36 in the same way, on another such machine. `all-buy` had `--defer-refused`. Every run passed its check.

| cluster and load | figure | fb3f8a36 | 360cac0e |
|---|---|---|---|
| the Rust sale | p50, ms | 9.3, 8.9, 10.3 | 11.3, 12.0, 11.7 |
| | p99, ms | 22.0, 18.9, 19.3 | 25.9, 22.6, 21.5 |
| Rust's `all-buy` | thousand commits a second | 646, 688, 607 | 678, 549, 637 |
| the sale on three log replicas and Ceph | p50, ms | 10.9, 10.9, 12.7 | 11.7, 13.8, 13.1 |
| | p99, ms | 21.2, 25.2, 27.7 | 29.5, 27.6, 28.8 |
| the Python sale | p50, ms | 11.3, 13.6, 12.8 | 12.7, 16.1, 13.5 |
| | p99, ms | 16.5, 20.6, 20.3 | 22.0, 23.1, 18.9 |
| Python's `all-buy` | thousand commits a second | 306, 283, 263 | 252, 253, 250 |

The median call in Rust now takes 21 to 25% longer than at fb3f8a36. The peaks are as before. The host was busy during fb3f8a36's third run, which may hide some cost.
We did not trace the further 1.5 ms. Candidates are the checksum of workers' messages ([K26](K26.md)), the log's check of its room ([K28](K28.md)) and the count of events ([K7](K7.md)).

## After mirrors

Commit a4121090 ran in the same way. Every run passed its check. The host was busy during the first run of each commit.

| cluster and load | figure | fb3f8a36 | a4121090 |
|---|---|---|---|
| the Rust sale | p50, ms | 9.9, 9.0, 9.0 | 12.0, 10.5, 10.1 |
| | p99, ms | 27.7, 18.6, 18.9 | 23.1, 19.9, 19.7 |
| | the store just afterwards, MiB | 715, 743, 709 | 1,321, 1,194, 1,047 |
| Rust's `all-buy` | thousand commits a second | 674, 675, 725 | 606, 686, 657 |
| the sale on three log replicas and Ceph | p50, ms | 11.0, 10.6, 10.4 | 11.9, 12.2, 12.5 |
| | p99, ms | 25.1, 27.3, 21.2 | 24.8, 32.9, 34.5 |
| the Python sale | p50, ms | 13.8, 10.7, 10.8 | 15.2, 13.8, 14.6 |
| | p99, ms | 26.6, 15.8, 16.2 | 22.9, 112.6, 21.5 |
| Python's `all-buy` | thousand commits a second | 277, 298, 304 | 214, 227, 217 |
| | p99, ms | 223, 188, 184 | 242, 187, 707 |

The store is two thirds larger, as expected of [mirrors](L33.md). Python's peak is now 27% lower. We did not trace that, or its two high p99s. The likeliest cause is the recording of each run for [K11](K11.md).

### Where Python's cost comes from

Valgrind counted the instructions for a deposit, a listing and a purchase in the test kit, which runs each twice. That is `python/benches/purchase.py`, once as it is and once with modules watched as in a worker.

| build | thousand instructions | with modules watched |
|---|---:|---:|
| release, fb3f8a36 | 446 | |
| release, 76318a91 | 509 | 578 |
| debug, `python/` before 7aeabdf0 | 582 | 660 |
| with 7aeabdf0, which records each run | 604 | 684 |
| with e37bf96b, which watches more | 604 | 688 |
| with 833f6286, which searches for hidden aborts | 610 | 694 |

So the largest single cost is comparing the modules after each function, at 13%, and that is older. The three later fixes add 5% together, of which the recording is 3.6%. We found no work that is done for nothing.

On a busy machine, two workers also ran `all-buy` at 10,000 a second for 12 s, with its set-up. Their engines' threads took 12.1 and 12.2 s under fb3f8a36, and 13.7 s twice under 76318a91.
That is 13% more in all, so the CPU time of functions does not explain a peak that is 27% lower. We did not measure the peak again. The mirrors' uploads compete for the same cores there, and were not tested.

## At the end of the fixes

Commit 75740450 ran in the same way, and every run passed its check. Each `all-buy` followed the sale on the same cluster. The store's size is that of its folder when the sale's check had ended.

| cluster and load | figure | fb3f8a36 | 75740450 |
|---|---|---|---|
| the Rust sale | p50, ms | 9.5, 9.6, 9.6 | 11.0, 11.3, 10.0 |
| | p99, ms | 23.1, 19.6, 23.3 | 18.9, 21.7, 19.6 |
| | the store just afterwards, MiB | 846, 808, 850 | 1,252, 1,282, 1,247 |
| Rust's `all-buy` | thousand commits a second | 615, 653, 669 | 657, 621, 671 |
| the sale on three log replicas and Ceph | p50, ms | 11.3, 13.3, 12.9 | 16.2, 15.1, 13.6 |
| | p99, ms | 45.1, 32.3, 37.8 | 40.5, 35.2, 37.9 |
| the Python sale | p50, ms | 12.1, 16.1, 11.0 | 17.9, 15.5, 14.1 |
| | p99, ms | 17.6, 25.0, 15.9 | 28.1, 22.4, 19.7 |
| Python's `all-buy` | thousand commits a second | 270, 261, 283 | 192, 219, 221 |
| | p99, ms | 429, 374, 195 | 293, 346, 429 |

The median call in Rust takes 14 to 17% longer, and its peak is unchanged. Python's peak is 19% lower, and its median is 28% higher, though within fb3f8a36's range.
The host was busy during each commit's second run, and during 75740450's first. Python's peak and the store's size are as they were at a4121090. They only look better because fb3f8a36 did worse on this machine.
Later repairs of Python's second run ([W126](W126.md) to [W130](W130.md)) were not timed.

## With those repairs

Commit cd822ff4 ran in the same way, and every run passed its check.

| cluster and load | figure | fb3f8a36 | cd822ff4 |
|---|---|---|---|
| the Rust sale | p50, ms | 8.6, 9.4, 9.1 | 11.1, 10.2, 10.2 |
| | p99, ms | 19.1, 20.5, 19.4 | 21.7, 20.7, 20.3 |
| | the store just afterwards, MiB | 716, 696, 695 | 1,259, 1,291, 1,254 |
| Rust's `all-buy` | thousand commits a second | 642, 690, 720 | 670, 680, 693 |
| the sale on three log replicas and Ceph | p50, ms | 10.5, 10.7, 10.5 | 12.3, 12.3, 11.9 |
| | p99, ms | 22.4, 23.6, 21.8 | 26.8, 26.7, 26.6 |
| the Python sale | p50, ms | 11.3, 11.1, 10.7 | 15.5, 15.3, 15.6 |
| | p99, ms | 16.0, 16.4, 15.7 | 23.3, 22.9, 23.2 |
| Python's `all-buy` | thousand commits a second | 283, 269, 296 | 209, 211, 219 |
| | p99, ms | 193, 509, 184 | 749, 191, 463 |

The median call in Rust takes 12% longer, and 17% on Ceph. Rust's peak is within fb3f8a36's range. Python's median is 39% higher, and its peak is 25% lower. The store is 81% larger.
The new code's figures are about those of 75740450, and fb3f8a36 did better on this machine. The CPUs waited for their host for 7.8, 5.8 and 2.1 s under fb3f8a36, and for 13.8, 7.8 and 8.5 s under cd822ff4.
