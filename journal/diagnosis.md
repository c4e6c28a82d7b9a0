# Diagnosis by function

## The problem

A new user could not tell which function was slow. Every metric was for a whole worker. A Python `print` appeared once for every run, also on states that never became real, and `logging.info` appeared
nowhere. No line had a request ID, and a caller's trace ended at the gateway. [The result](../docs/operations/diagnosis.md) had to cost next to nothing for calls that neither log nor are traced.

## Which run counted

We first assumed that a transaction has one run that counted, as it has for events. It does not. The worker that runs a purchase never runs the debit if the wallet is elsewhere. The wallet's owner runs it,
perhaps several times, on balances that the first worker never sees. So the lines that count are those of each entity's last run on its own owner.

| option | why not, or why |
|---|---|
| Treat a line like an event: a visit is valid only if its owner would log the same. | A line that names a balance would make every repair a conflict. One log statement would send a hot entity's calls to the serial lane. |
| Run a call that logs once more, in the serial lane. | It has the same cost, and a trace would show a path that untraced calls never take. |
| Each owner writes its own lines. | An owner has neither the request ID nor the outcome. It also cannot know that an earlier visit on a third worker aborted, so it would show a credit that a serial run never reached. |
| **Send each owner's lines to the owner of the request ID, in the epoch's last step.** | Chosen. That worker has the ID and the outcome, and the step exists already. |

We built only the last. The first three fail on their design, not on a number.

Gathering needs program order across workers. A run now counts its calls and their answers, and each visit carries those counts, which is usually one more byte. An owner that finds an abort reports its count,
and every line after it is dropped. The same counts give the spans their parents. The price is that a second run of a root now counts as different if it made another number of calls before the same visit.

Lines after the first abort are always dropped, even when the caller did run on and log. Otherwise a caller's `finally` would log only when the callee happened to be on the same worker.

Lines are not stored, so they are written at most once. Storing them would make a log statement as costly as an event, and events exist for what must not be lost.

## Traces

Workers could export their own spans. That needs 25 bytes of trace context in the input log, in deferred calls and in every visit, and an exporter in every worker. Instead the gateway sets one bit in a call's ticket,
which no format had to make room for. Workers time that call's functions, and the times take the path of log lines and then go to the gateway. The gateway already knew the times of the other stages.

The standard sampler takes every call, and a trace has about ten spans. So a gateway traces at most 200 calls a second with a parent, and 200 without. The OpenTelemetry SDK does the sampling, batching and encoding.
It is behind the Cargo feature `otlp`, so that a new project does not compile it.

## Counts

The engine already read the clock after every run and check, for its time budgets. The CPU figures reuse those readings. They are therefore wall time on the engine's thread, and too high on a busy machine.
Reading the thread's CPU clock is a system call, which would cost a large part of a purchase.

## What it costs

We aimed at 1% for a call that neither logs nor is traced, and **missed that**. These are instructions for each call in release builds, counted by callgrind:

| part | before | after | change |
|---|--:|--:|--:|
| engines: the sale, 8 workers, 2,500 calls an epoch | 30,354 | 30,862 | +1.7% |
| engines: the sale, 4 workers, 200 calls an epoch | 32,932 | 33,413 | +1.5% |
| engines: uniform transfers, 8 workers | 19,913 | 20,266 | +1.8% |
| a gateway: purchases in batches of 250, the mean of four runs | 8,351 | 8,537 | +2.2% |

The engines' rows cover 60 epochs of the `engine` benchmark, with 100,000 wallets and a slowed clock, so that callgrind does not set off the time budgets. The gateway's runs varied by 1.6%.
The counts leave out the kernel, the log, checkpoints and the links between workers, which gained no work for each call. We did not measure the change in throughput.

No single part is large. In the engine, about 90 of the 508 instructions count and time the checks, and about 130 encode and decode the ticks and the bit for tracing. In the gateway, about 120 go to the histogram of each function.
A switch that turned the counts off would save part of that, but they are needed just when nobody expected a problem.

## Checks

- `crates/engine/tests/diagnostics.rs` runs random nested calls on 1 to 4 workers, with aborts, conflicts and repeated IDs. Each call's lines and spans must equal those of running the calls one at a time in position order.
  Replays with and without logging must give the same digest, and no lines. Four planted bugs fail it.
- Real clusters check the Rust and the Python lines, and that a recovery repeats none. `deploy/tests/test_traces.py` reads traces back from Jaeger.
- A Python cluster ran calls that log three lines on two entities, while workers were killed six times and frozen three times. Each call's lines were compared with its reply's result and position.
  No line was repeated or wrong in two runs, of 396,420 and 330,340 calls. The first run lost no lines, and the second lost those of 27 calls. This check was made by hand.
- The simulator's application does not log, so "at most once" under random faults rests on one rule: lines leave an epoch by the same type as its replies.

The Python test found a fault that was older than this work. A gateway sent its first reads twice, which nobody could see until they logged twice.

Trying it as a user found two gaps. A message with line breaks, such as a traceback, had the request ID only on its last line. And none of the three clients could send a `traceparent`.
A header would not do for them, since a batch holds the calls of many callers. Each now takes a function that returns the current span, and puts the result in the call's own line.
