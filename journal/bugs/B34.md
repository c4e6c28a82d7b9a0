# B34: `epochwright-types --bigint` typed a list of integers as a number

**Found** by an independent check of clients and connectors.

**Seen.** `list[int]` became `number | bigint[]`. A union with text lost the text.

**Cause.** The type had no parentheses, and kept only `null` of the other members.

**Fix.** It has both.

**Test.** "large integers keep their place in a list and in a union".

**Cost.** None.
