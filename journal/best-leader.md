# The log's leader on its best replica

## The problem

Every call passes the log's leader four times, and Raft leaves the lead wherever an election has put it. On virtual machines, a leader whose host took 0.7 of its cores raised `cut_append` of the slowest 1% from 19 ms to 41.
In [another run](where-the-time-goes.md#with-all-the-changes-in-turns-with-b852ea0f) the mean was 40 ms, while a follower was quiet. Such noise stays for 10 to 100 s, and its stalls are shorter than any election timeout.

A transfer existed, for a failing disk or a leader that clients cannot reach. It failed every append that was under way. A previewed record that fails holds up its epoch for 100 ms, so that was too dear to use for speed.

## Which replica is best

| option | |
|---|---|
| Stolen time, or a thread that oversleeps | Not built. A noisy machine loses little time while it is idle, and neither sees a slow network. |
| The leader's times for each follower | Not built. Both include the leader's own lateness, which is the unknown. |
| Clients compare the replicas | Not built. It needs a vote among a hundred clients, and their echoes load the log. |
| **Each replica times echoes from the next** | Chosen. Three pairs give three unknowns, for 120 round trips a second in all. |

The leader L makes way for F if its mean round trip to the third replica is over 1.25 times F's, plus 1.5 ms, for half a second more often than not. An echo counts from when it was due, or a replica would never see its own stalls.

**Leading is work, so the leader always looks a little worse.** Under overload, each new leader would hand over again. We considered remembering each replica's lateness as a leader, but that goes stale just as the noise does.
Instead, a leader that is late from its start multiplies by eight the time for which its heir must be late, up to 64 s. That lapses once the heir has lasted. No leader handed over in its first 5 s, [which has changed](elections.md).

**Our first rule was too timid.** We simulated an hour of three machines that stall for 10 to 60 ms at a time. Each stalled for 0.3, 5, 15 or 30% of the time, and drew that anew every 10 to 60 s. The leader's own work was not in it.

| rule | the leader is stalled | transfers a minute | with equal noise of 0.3, 5 and 20% |
|---|--:|--:|--:|
| never | 7.1% | | |
| the mean, 1.5 times and 2 ms, for 1 s (our first) | 3.9% | 0.4 | 0, 0, 0 |
| **the mean, 1.25 times and 1 ms, for 0.5 s** | 1.9% | 0.9 | 0, 1.4, 2.6 |
| the root of the mean square, 1.25 times and 2 ms, for 0.5 s | 2.0% | 1.4 | 1.7, 3.3, 1.5 |
| the best of each 10 s, with hindsight | 0.9% | | |

We had expected squares to win, since the p99 is made of stalls. But they let one stall move a quiet leader. We took the bold row with 1.5 ms, to leave room for the leader's own work, and did not simulate that exact value.

## A transfer that fails no append

The leader stops reading, answers what it has taken, and ends each connection's answers with "no later one was taken". Clients keep their unanswered records, and send just those to the heir. So nothing above the log's client sees a transfer.

- **Parts of cuts are only in the leader's memory.** So it waits up to 100 ms for a moment between two cuts. If it finds none, hubs send their parts again, as after any election.
- **A client can hear of the heir before it has read the old leader's last answers,** if it is paused. It used to drop them, and now reads what has arrived.
- **Closing a socket with unread bytes discards its unsent ones.** So the old leader reads on, and throws that away.
- **Spokes and watchers of free space connect 30 to 100 ms later,** since calls wait for only about 35 of the 230 connections. We first meant all clients to connect to the heir ahead of time, which needs much more code.
- **A leader that hands over sends no heartbeats.** If its heir dies just then, it used to refuse the third replica its vote for a second. It now gives up on itself as soon as a follower would.
- **Publications of events** get the same answer, and go to the heir too.

A leader that gets SIGTERM does the same before it exits.

## Measured

In [the model of the network](a-cut-through-the-log.md#the-model), with 15 µs for a packet and syncs of 1.2 ms, under a sale's load. No append failed.

| one transfer, ms | |
|---|--:|
| the last answers, and the word to the heir | 6 |
| the election: three syncs of a vote, and a round trip | 5 |
| the heir asks a follower what it has seen | 8 |
| its first entry | 8 |
| it asks again, on the connection for later entries | 4 |
| the entry that begins its run | 6 |
| **without a leader** | **38** |
| the slowest append, and the slowest cut | 57 and 50 |

A leader that was stopped for 10 ms in every 40 handed over as soon as its first 5 s had passed, and its heir kept the lead.
On one machine with nine workers, SIGTERM left a sale's longest gap between commits at 40 and 53 ms, as without a fault. A kill made it 132.

On 25 virtual machines, the first rule moved the lead four times in three runs, and the heir led 36 to 53 ms after the decision. No append failed in those. One heir was deposed by an ordinary election 0.8 s later, at 1,000,000 calls a second, and we do not know why.
We have not measured there what the transfers gain.

**The aim of about one round trip is missed.** It takes six, and as many syncs, and the heir's are slow because it also tells a hundred clients and accepts their connections.
One round trip would need an election of our own. Asking only once, and serving before the run's first entry is committed, would save about 10 ms. We left that, since the calls that one transfer delays are about 0.2% of those in 30 s.

## What is left

- **A frozen leader still costs the election timeout of 100 ms,** and its appends fail. A shorter timeout would depose leaders for the stalls of 20 to 60 ms that are common on shared hosts, and each such election fails appends.
- **The heir may be out of some client's reach.** That client then gets the lead moved again within about 7 s, and the next leader waits 64 s before it hands over for speed.
- Disks are not compared, since a commit needs only two of them. An heir that does not keep up is not chosen.
