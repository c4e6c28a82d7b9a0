# K27: a rebooted replica waits for both others

**Found** in the guide, which admits it. `testing/known-bugs/rebooted-replica-waits-for-both-others.py` shows it.

**Still open.** We looked for a case in which a rebooted A may go on with B alone, while C is silent. The best is that B has led all along, has never restarted, and finds on A's disk all that A had acknowledged to it.
Even that is not safe. Compare two histories.

1. C dies. A reboots.
2. B is cut off from both. A and C elect a leader, and confirm a call. C dies, and A reboots with a copy of its disk from before that election.

A and B see the same in both. Going on loses the call in the second, which has only one bad disk. An election takes a tenth of a second, so no reboot is too quick for it.
Only evidence that outlasts a reboot and cannot go back with the disk would tell them apart, such as a counter in the hardware. The store cannot give it, since a note there would have to precede each vote, and then a slow store would stop elections.

**A second look** confirmed that argument for a reboot without warning. It assumes that A could have worked with C. These rules take that away beforehand, and none was built.

| rule | safe | what it costs |
|---|---|---|
| While C is away, A promises B not to work with C until B has agreed. A rebooted A then needs only B. | Yes | If B dies and C returns, nothing commits, although both have only crashed. That works today. |
| The same promise ends 20 s after A last heard B, and B admits A only within that time. | Only if B's clock never stands still, as it can in a paused virtual machine | Most reboots take longer. |
| A replica that is stopped in order while C is away hands its note to B, which accepts it back once. | Yes | A cannot go on with C until it has reached B. It does nothing for a power cut or a kill. It needs new messages, and a way to renew a seat with one peer. |

The last is the one left to try. It would cover a planned reboot, or a container's restart, while the third replica is down.
