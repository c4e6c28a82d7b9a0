# W56: malformed CSV rows were misread

**Found** by independent checks of imports and connectors.

**Seen.** `ada,1,234,` committed as the amount 1 with the note "234". The key `"Hamlet" tickets` lost its quotes, and paid another wallet.

**Cause.** Empty cells beyond the header were allowed. The `csv` crate has no strict mode, and drops quotes that make no sense.

**Fix.** A row must have the header's cells. Its cells, written out again, must give the text from which they were read. That replaces the count of quotes in rows of several lines.

**Test.** `a_row_with_a_stray_separator_or_quote_is_refused`.

**Cost.** A file whose rows end in a separator needs one in its header too.

**Limits.** Two stray quotes, one at a cell's start and one at a later cell's end, are valid CSV (K10).
