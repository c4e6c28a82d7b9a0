# K10: `import` left out rows and succeeded

**Found** by [a check of imports](../import.md).

**Seen.** Rows of a second file under one name were skipped if they equalled earlier ones. [W55](W55.md) fixed that: such a file is refused, unless it has every row that has committed.

Two stray quotes also made one cell of the rows between them. This file deposited 1 instead of 7, and the command succeeded:

    key,amount,note
    cy,1,"vinyl
    cy,2,tape
    cy,4,vinyl 12"

The first quote must begin a cell, and the second must end one. Otherwise the file or the row is refused.

**Cause.** These are also exactly the bytes that a spreadsheet writes for one row whose note has three lines. A reader sees only the bytes, so none can be right for both authors.

**Fix.** Such a row is refused, with its line, if both readings are possible: its first line has a whole row's cells, and a later line is a valid row, types included. Any other cell of several lines is accepted.
A review found a hidden row with a quoted separator, so each line is read both with its quotes and without.

**Test.** `a_row_that_could_mean_two_things_is_refused` fails without the fix.

**Cost.** A real cell is refused if it reads as rows too. That takes a narrow table of texts, as with `key,note` and a note whose second line has a comma. Such a file must be NDJSON. Accepting it would bring the bug back, since the bytes are the same.
