# The main job, and the number that matters

**The job** is Larkspur's purchase: hold a seat, debit the fan, credit the promoter, issue a ticket,
as one transaction over up to four partitions, called over the public API.

**The number** is the p99 of *committed* purchases, from scheduled send to reply, at 250,000 calls a
second, with one promoter and a hot set that keeps moving to unsold seats.

**The target** is 9M fans, 1.4M seats a show, 300 GB, 1,024 partitions and 96 workers, with a p99 of
100 ms and no second over 250 ms. After a worker dies at peak, commits resume within 3 s, and the
p99 is back to normal within 10 s.

## Why one promoter

The hot seats look like the problem, but each is written once. The promoter is written by every
sale. Measured before any of our code existed, on 14 cores with one durable replica, in purchases a
second:

| | 1,000 promoters | one promoter |
|---|--:|--:|
| PostgreSQL 15, serializable procedure | 24,800 | 1,860 |
| PostgreSQL 15, row locks | 38,000 | 2,490 |
| Styx, 8 workers, p99 under 1 s | 10,000 | 750 |

## Why committed calls, and a hot set that moves

Our first number was the p99 of all calls, with a fixed hot set. That was wrong, and a review caught
it. 150,000 calls a second on 42,000 seats leave 99% of them sold after 1.3 s. From then on such a
benchmark measures how fast we say "sold", which reads one seat and conflicts with nothing. Cheap
aborts would also dilute the tail of the purchases. So the two are reported apart, and every run
reports the lowest share of commits in any second, which must be at least a half.

## How the hot set moves

The loop is open, so the generator cannot wait to learn what has sold. The window slides at a fixed
number of seats per call instead. If that gives each hot seat λ attempts, then 1 − e^−λ of them
sell, and that share divided by λ is the share of hot calls that commit. Calculated, with ample
funds:

| λ | hot seats sold | hot calls that commit | all calls that commit |
|--:|--:|--:|--:|
| 1 | 63% | 63% | 78% |
| 2.5 | 92% | 37% | 62% |
| 6 | 100% | 17% | 50% |

We took 2.5: most hot calls lose, as in a real sale, and there is room for fans who cannot pay. The
other 40% of calls each take a seat that nobody else wants. Drawing those from the whole show would
make the share of commits fall as the show fills: to 57% at the end of a show that only half sells,
and below the limit for one that sells out.

A run of 18,000 calls on a real cluster, with shows of 20,000 seats, committed 61.7% of them.

## Why from the scheduled send

A client that waits for each reply sends nothing during a stall, and so records one slow call where
fans would have seen thousands. We time each call from when it was due, through every retry. That
puts the generator's own delays into the figure, so it reports them too.
