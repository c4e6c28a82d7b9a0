# U13: the payment example's tests failed now and then

**Found** by CI, which reported only that the program had failed. Its 15 tests were then read line by line, and repeated beside load, stalled syncs and paused processes.

**Seen.** Each of these was a fault of a test. The first needs only a busy disk, and is the likeliest to have been CI's: `up` copies and syncs the whole program, which is 340 MB in a debug build.

| test | what it assumed | how it failed | now |
|---|---|---|---|
| `while_a_topic_takes_no_events…` | A refusal comes within 1 s. | `no reply yet`, in 1 of 11 runs on a busy disk | It waits for the refusal, and also checks that its reason is the blocked topic. |
| the same | The one blocked topic is `receipts`. | With syncs of 0.3 s, `charges` took over 5 s to begin. The metric showed that one, and the call committed. | It first waits for the events of `charges`. |
| the same | A blocked topic stays blocked. | A worker was paused and evicted, and the call committed. | A new view gives the log another 5 s. The call may commit only after one, and its event must then be there. A later call must be refused. |
| `old_events_expire…` | A webhook starts within the retention of 3 s. | It took 7 s, in 1 of those 11 runs. The new event became part of the accepted gap. | The cluster first restarts with a long retention. The event is in the topic before the webhook starts, and must be delivered. |
| `a_webhook_delivers_in_order…` | No event is repeated. | The count of deliveries never had its exact value, in a run with two evictions. | The deliveries must equal the topic's events for each entity, in order. Their first copies must be as before. |
| the same | A killed process's last request is handled before the receiver is switched on. | Found by reading. | The second process has a receiver of its own. |
| `only_an_administrator…` | No request gets `retry`. | A sync stalled for over 5 s. | After a 503 it asks again, with the same ID. |
| four that ask the log | No request times out, and no trim overtakes a read. | `Unavailable`, in two of them | They ask again, for up to 60 s. |
| `a_topic_that_has_lost_events…` | No event is repeated. | Found by reading. | It compares first copies. |

**Cost.** These tests no longer notice an event that is repeated without need. That breaks no promise.
In a run with a change of view, the test of a blocked topic excuses every commit before the first refusal. The guide did not say that such a change starts the 5 s again, and now does.

**Checked.** An independent check found that a first version, which emitted the event after the gap was accepted, no longer noticed a webhook that skips kept events.
Six of the changed tests were run against four planted bugs, and all failed: no topic is blocked, a webhook keeps no order, it skips the kept events after a gap, and a worker publishes without a record.

**Still open.** Three tests put back an older copy of a topic. They would fail if a view ended during the next append, which is the open case of [K7](K7.md).
If every sync takes 0.3 s, a call outlasts most lives of the reader in `each_invoice_is_charged_once…`. It still made progress, but missed its 60 s in 1 of 2 such runs, and is unchanged.
