# Leads in the clients and connectors

| lead | result |
|---|---|
| `feed` loses messages when Kafka truncates a partition, exits on a passing "offset out of range", and skips the start of a topic that was made again. | Real: [L35](L35.md). |
| `feed` never advances over a slow link. | Real: [H75](H75.md). |
| `forward` never finishes a batch of 4 MiB below about 2 Mbit/s. | Real by its code, which gave a whole batch 20 s, and then sent it again. Now each confirmation renews that time. The test is in `forwarder.rs`; it was not tried on a slow link. |
| Commands take a 404 for success. | Real: [W70](W70.md). |
| UTF-16 without a byte order mark does not get 415. | Real: [B36](B36.md). |
| The routes for actions and jobs never unquote `Idempotency-Key`. | Real, and fixed with [W62](W62.md). |
| In TypeScript, `prefix` after `range` moves the bounds. | As documented: bounds apply to the part after the whole prefix, in every language. |
| The generated TypeScript type of an `enum.Flag` has only single members, and that of a `dict[str, Any]` has no members. | Real, and fixed. The tests are `test_the_openapi_document_allows_a_flags_combinations` and the last in `scripted.test.ts`. |
| `/v1/topics` counts Kafka's fillers. | Real, if events came while the filler was being added. It also counted the repeats that [a purge hides](W59.md). A count now reads the first 4 MiB behind its cursor, where both usually lie. It reads a share of that in every partition, since one could crowd out the fillers of the others: `a_filler_is_not_counted_although_another_partition_gives_megabytes_first`, `nor_is_one_between_events` and `a_repeat_of_a_purged_event_is_not_counted`. **Still open:** one that lies further on is counted. Finding it would take reading the whole topic. `nor_is_one_behind_megabytes_of_events` is expected to fail. |
| A schema that also takes text skips `import`'s check for an ambiguous `1.234`. | Real for a parameter such as `float \| str`, whose function may make a number of the text. Such a row is now refused unless it has run: `test_a_doubtful_number_is_refused_although_text_would_do`. |
| Of two equal rows that fb3f8a36 imported, the first may have aborted. If one is then fixed, `import` halts and lists the other as refused. | Real. The remaining row took the aborted ID. It now takes the committed one, by the rule for noted IDs: `one_of_two_equal_rows_of_an_earlier_release_can_be_fixed`. A token that may not look up requests still gets the halt. |
| After going back to fb3f8a36, its `import` may number a fixed file's rows differently. | It does. With two and three equal rows, of which one had been fixed, none ran twice, but the old command listed a committed row as refused. The present one then finished the file. |
| `import` waits while the store is down, although calls commit. | Real, and it now says why. It cannot go on: only a checkpoint lists the rows that fb3f8a36 ran, and without those an edited row would run twice. |

Not tried yet:

- `suspects cancel ..` may never reach its ID, and nginx answers the keys `../../../../x` and `a\0b` itself.
- A quoted ID may wait through two deadlines.
- Any token that may call can list the `--id` values of the imports within its ID prefix. A right of its own would close that, and stop the tokens of fb3f8a36 from importing.
