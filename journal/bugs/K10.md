# K10: `import` left out rows and succeeded

**Found** by [a check of imports](../import.md).

**Seen.** Rows of a second file under one name were skipped if they equalled earlier ones. [W55](W55.md) fixed that: such a file is refused, unless it has every row that has committed.

**Still open.** Two stray quotes make one cell of the rows between them. This file deposits 1 instead of 7, and the command succeeds:

    key,amount,note
    cy,1,"vinyl
    cy,2,tape
    cy,4,vinyl 12"

The first quote must begin a cell, and the second must end one. Otherwise the file or the row is refused.

**Cause.** These are also exactly the bytes that a spreadsheet writes for one row whose note has three lines. A reader sees only the bytes, so none can be right for both authors.

**The fix to try** is a refusal. Before any row starts, refuse a file in which a row spans lines that each have at least as many separators as the header.
Swallowed rows always do, if each is a whole row on one line. Few real cells do, such as an address with commas in a narrow table. Those files would have to be NDJSON, or need an option. No code was tried.

**Test.** `test_an_import_does_not_succeed_without_the_rows_between_stray_quotes` is expected to fail. It accepts all three rows, or a refusal with none.
