# Import, feed and Parquet

## The problem

Getting data in took scripts that were easy to get wrong. In a hand-written Kafka consumer, 5,142 of 10,000 spends ran before their top-ups, because the lines of a batch have no order.
Getting it out was inconsistent: two exports during a sale disagreed by $533.

## What a row's request ID is made of

The cluster runs an ID once, so the whole design is the choice of the ID. These options were reasoned through, and only the last was built.

| ID | fails when |
|---|---|
| file name and line | A line is inserted, and every later row meets another's ID. Tomorrow's `top-ups.csv` meets today's. |
| hash of the file, and line | One refused row is fixed, and all the others run again. |
| hash of the row | Two identical top-ups become one. |
| hash of the row's bytes, and its count | A spreadsheet saves the file again, with other quotes or `5` for `5.0`. |
| **a name, hash of the canonical call, and its count** | A committed row is edited. Only the data can tell that from a new row, hence `--id`. |

The name has no default. The file's name would silently drop a row that equals one of yesterday's, and a random one would repeat everything after a crash.

There is no progress file. It would be wrong after an edit or a restore, and the IDs must be right without it anyway. The price is that a resumed import sends all rows again, which took half as long as the first time.

## Order

One sender serves both commands. It keeps one call in flight for each key, and returns verdicts in the order of the input, so a cursor is simply the last record returned.
Two senders need no lock: each sends a key's next call only after a final reply to the one before, whoever caused that reply. A hot key pays a round trip for each call. Lifting that needs ordered calls in the engine.

## Kafka

A consumer group would add rebalancing and offsets that outlive a restore, and the IDs give exactly-once without it. So `feed` has a cursor file, as `forward` has.
A topic that is made again reuses its offsets, so the request ID holds the topic's ID. librdkafka does not say which topic ID a message came from. So each read is followed by asking the partitions' leaders, and is discarded if the ID has changed.

## CSV

The `csv` crate has two traps. With its default line ending, its line numbers are off by one after CRLF, so rows end at LF and we remove the CR. And it accepts a quote that is never closed, which would make the rest of the file one cell. A last line of our own detects that.

Of 60 variants of a small file, as people and spreadsheets save them, one was misread: a row of sums committed under the key `Total`. It is now refused. Text cells stay as they are, with any spaces.
Titles above the header, UTF-16 and lines that end in CR stop the import with the cause. Separators of thousands refuse the row.

## Parquet

The `parquet` crate is used without Arrow, and with only Snappy. The recorded shapes describe stored bytes, not JSON, so column types at first came from a pass over the values, and could differ between two exports.
Now an application describes each field as one of six types. JSON Schemas would say more, but a field's type need not have one. The pass remains for types with their own encoding.
PyArrow 27 read 432,254 wallets back, and every balance equalled the sum of the imported rows.

## Speed

The goal was 200,000 rows a second, which two of three runs on a quiet 32-core machine with 12 workers reached (222,000, 192,000 and 233,000, for a million deposits), at commit 149a293c. Before that, a million deposits to 432,254 wallets ran on six workers, in a release build, on 32 cores with a load of about 64 from other work.

| run | rows a second | the command's CPU for a row |
|---|---|---|
| new rows, three times | 87,000, 106,000, 103,000 | 17, 15, 14 µs |
| the same file again | 208,000 | 16 µs |

The command used only 1.5 cores on new rows, and twice that on repeats. So it was waiting for the busy cluster, with its window of 32,000 rows full.
Its own cost is high too. A debug build's profile is flat, with allocation and task handling on top: each call has a task, a timer and a channel. Giving the client whole batches would remove those.

The code of Parquet and Snappy is about 0.9 MB of the executable.

## An independent check

It read the code, and then used the commands from Rust and from Python. The first five faults were reproduced before their fixes. The others were found by reading, or by variants of a file.

| fault | fix |
|---|---|
| A row ran twice after a spreadsheet had respelled a text argument: a `Decimal` `12.50` as `12.5`, `007` as `7`, or a line break in a cell as CRLF. | The hash leaves out such spelling, so the cluster answers `id_reused`. |
| A row ran twice after an upgrade from `int` to `Decimal`, because `5` had become `"5"`. | The same. |
| `1.000` in a file with semicolons became the `Decimal` 1, since its schema says text. | A decimal is checked like other numbers. |
| In JSON, the member of `--id` or `--key` was removed even if a parameter had its name, which then got its default. CSV passed it. | Both pass it. |
| A stray quote was closed by a later row's opening quote, and the rows between became one cell. | A row of several lines must have an even number of quotes. |
| A file of refusals could be imported, and a fixed row then passed for an equal one that had committed. | It is refused. |
| A NUL in a CSV key, or a Kafka key of four binary bytes, named another entity. | Such a key is not used. |
| Of two imports that finished together, one could fail to remove the empty file of refusals. | A missing file is no error. |
| `feed` had no offset for a partition without messages so far, and missed a gap there. | Each partition gets an offset at the start, and an added one gets 0. |
| Its cursor stayed before a transaction's marker, whose deletion would look like a gap. | The cursor is the consumer's position, and travels through the sender behind its messages. |
| Of 600 deposits published to a compacted topic while the feeder was stopped, 210 ran, with no error. | Such a topic is refused without `--allow-compacted`. Transactions leave the same holes in the offsets, so only the setting can tell. |
| A Parquet column of nulls was text, and an integer in the next export. | It has the null type, which PyArrow combines with the other. |

The coarser hash has a trap of its own. Two different rows, with the notes `01` and `1`, share a hash, and an inserted third one would push the last to a new ID. So after an `id_reused`, the later rows of that key whose hash has had several spellings are refused too.
Hashing the cells' text instead would survive upgrades, but not a spreadsheet.

These held: 60 variants of a file with no silent misreading of a number, integers beyond 2^53, line numbers after quoted line breaks, the exit code, aborted Kafka transactions, added partitions, a killed broker, a lost cursor file, headers and a null value. PyArrow read back exact large integers, decimals as text, and sorted maps as JSON.

[W55](bugs/W55.md) has since replaced the coarser hash. These remain:

- A topic that becomes compacted while a feeder runs is noticed only when that connects again.
- Two stray quotes are valid CSV.
- One Python integer beyond 64 bits turns its Parquet column into JSON.
