# When a handover is worth its pause

## The problem

On the VMs, [the first rule](owners.md) made two to six handovers in 30 s of the sale. Each delayed about 50,000 calls by over 100 ms, so one alone was the p99. In one run a team went round its three machines within 1.2 s.

## A model

We replayed the cores that hosts stole from twelve machines, as recorded four times a second, in 49 stretches of 30 s. The rest is assumed, after single runs: a ping takes 2 ms and 3 more for each stolen core, a standby shows 60% of that, and a call takes 27 ms and 20 more for each core of the worst owner.
A handover adds 30 to 160 ms to the calls of 200 ms. The model makes about as many handovers as the VMs did. It knows nothing of noise that the load brings on.

| rule | handovers in 30 s | cores lost by the worst owner | p50 / mean p99, ms | the p99 if a handover cost a quarter |
|---|--:|--:|--:|--:|
| the first: an average over 0.25 s | 3.9 | 1.84 | 63 / 180 | 155 |
| remember how late a machine was as an owner | 4.0 | 1.87 | 64 / 182 | 153 |
| judge heirs over 3 s | 2.6 | 1.88 | 64 / 172 | 151 |
| an average over 1 s | 0.9 | 1.92 | 64 / 155 | 151 |
| **a debt of 0.3 s** | 0.8 | 1.95 | 65 / 156 | 152 |
| a debt of 1.5 s | 0.3 | 2.06 | 67 / 157 | 155 |
| that debt, heirs over 3 s, and a factor of 1.5 | 1.1 | 1.98 | 65 / 158 | 154 |
| never, after the first choice | 0 | 2.12 | 68 / 155 | 154 |

**The first choice gains nearly everything, and later ones little.** We had expected a better forecast of the heir to matter, and it did not. The worst of four teams' best machines loses about two cores in these records, whatever the rule. Only larger teams, or mending a team whose machines are all bad, would change that.

The longer average did as well as the debt, but it would be four times slower where noise is severe. The debt counts by how many times a machine is too late, so a severe case is as quick as before. It is 50 ms and a hundred usual round trips.

**One run on the VMs speaks against that debt.** The hosts were very noisy, with a limit of 16 to 21 ms at p50. The sale had 49 / 292 ms. Three handovers made the p99, and most of their delay was the wait before each, with epochs of 90 to 176 ms on an owner that was losing three cores.
The model had such an owner cost far less. The debt also grows with the usual round trip, and so is largest on such hosts. So it is now [also charged by the epochs' own length](tail-episodes.md#the-changes).

## Other changes

| | why |
|---|---|
| A silence of 30 ms and six round trips hands over at once. | With round trips of 4 ms, the average took 108 ms to show a frozen owner, of a pause of 185. |
| Late machines are not asked about others. | A worker has two remote probers. With three of twelve machines late, both often were, and a prompt heir looked half as late. That blocked a handover in a test. |
| Under load, the calm before all own their shares again is two minutes. | In one run of 20 s, four quiet owners went home to twelve and came back 7 s later. Epochs took 15 ms on four, and 21 on twelve. |

Those last figures suggest narrowing even where nobody is late. We did not, since equal machines are promised equal shares.

## Evictions

An eviction needs a home view, in which every member is an owner, and members follow a handover only once that view has a cut. So a silent machine still costs three views: a handover, its eviction 6 s later, and a handover again.
That last one now comes right behind the first cut also if nobody is late, as long as the load is heavy. A view that names its first owners would save it, and is not built.

- **Teams outlast an eviction on nine machines.** We had noted the opposite, but a test shows three teams on the eight that are left.
- **Shares are no longer evened out while members stand by.** Each team has one owner, so that move made the owners' loads uneven, and cost two more views.
- **A member without the store stayed through frequent handovers,** for three reasons. A coordinator that read a handover after some member forgot the eviction that it was waiting to propose. A late part of a checkpoint was forgotten at each view's number, and so was a large test of the store, which takes 6 s.
  With a handover every second, it now goes after 5 s if its probes fail, and within 24 s if only its writes hang.
