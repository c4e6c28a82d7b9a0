# W69: The TypeScript client left out getters

**Found** by an independent check of clients and connectors.

**Seen.** An argument whose `cents` was a getter went as `{}`, and the default was refunded.

**Cause.** Only own enumerable members were written.

**Fix.** A getter or an inherited value that would be left out throws a `TypeError`. So does `undefined` in an index's prefix, which asked for the entries with no value.

**Test.** "members that JSON would leave out are refused", "a prefix does not take undefined for null".

**Cost.** A class with a getter needs a `toJSON`.
