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

The `parquet` crate is used without Arrow, and with only Snappy. The recorded shapes describe stored bytes, not JSON, so column types come from a first pass over the values. A column's type can therefore differ between two exports.
PyArrow 27 read 432,254 wallets back, and every balance equalled the sum of the imported rows.

## Speed

The goal was 200,000 rows a second, and it is not shown. A million deposits to 432,254 wallets ran on six workers, in a release build, on 32 cores with a load of about 64 from other work.

| run | rows a second | the command's CPU for a row |
|---|---|---|
| new rows, three times | 87,000, 106,000, 103,000 | 17, 15, 14 µs |
| the same file again | 208,000 | 16 µs |

The command used only 1.5 cores on new rows, and twice that on repeats. So it was waiting for the busy cluster, with its window of 32,000 rows full. It has not been timed on a quiet machine.
Its own cost is high too. A debug build's profile is flat, with allocation and task handling on top: each call has a task, a timer and a channel. Giving the client whole batches would remove those.

The code of Parquet and Snappy is about 0.9 MB of the executable.
