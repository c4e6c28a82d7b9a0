# A check of priorities, places and jobs' rates

This is an independent check of [priorities](priorities.md), on real processes of commit 60f9eb31, on a very busy machine. It found [W330](bugs/W330.md), and led to [a change for short backlogs](short-backlogs.md).

| promise | what we did | first result |
|---|---|---|
| An attempt that gets `overloaded` has no effect. | Sent each ID once in an overload while the log stalled, and then read each entity. | **40 of 55,771 had run.** With killed workers none of 28,163 had, and with rows on a slow disk none of 30,877. |
| A job calls each entity once. | Paused, resumed and rated a Python job of 12,000 calls through killed workers, a crash and an upgrade. Did the same to a job of 150,000 that commit ce73e74d had stored. | It held. Rates of 1 to 1,000 were kept. A change from 1 to 300 began a second late. |
| A request cannot raise its priority. | Sent the header with a background token and as a user, whose token also claimed to be critical. | All but `background` got 400. A background token's calls of a critical function stayed in the background. |
| Critical calls get through, and background work goes on. | Flooded two Python workers with twice their capacity for 25 s. | None of 838 critical calls was refused, and their p99 was 130 ms. 1,747 background calls ran, and a job of 3,000 ended. |
| An overload is visible. | Read `status`, the metrics, and the console in Chromium. | Each named the function, the token and the priority. |

In another run the machine was so busy that the critical calls alone were most of the capacity, and 13% of them were refused.
By reading, a gateway's places are bounded, and labels come only from the application and the operator's tokens. We did not fill the room, run millions of timers, or use the TypeScript client.

## The tests

We planted 13 bugs in the code of priorities and places, one at a time, and ran the tests of that subject. Nine made one fail. `overloaded` before the cut has finished the record now does too.
These tests still miss a gateway's queue without weights, a throttle that ends while its line is long, and spare allowance that goes to calls far from the front.

The crowd's test depended on the random key of the gateway's hash, and its bound had been eased to 2.5 times. Tests now use a fixed key, and the bound is three times again. Seven keys gave at least 3.6. No test had given a token a priority.

The test of a worker that is short of memory expected `overloaded` at the first attempt. After an append of over 50 ms that is now `unavailable`, so the test repeats the call until the reply is another.
