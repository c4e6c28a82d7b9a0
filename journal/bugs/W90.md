# W90: `import` ran an aborted row again after it was respelled

**Found** by an independent check of the fix for [W55](W55.md).

**Seen.** A withdrawal of `12.50` aborted. The file was saved with `12.5` and run again, and the withdrawal committed.

**Cause.** A row that differed only in spelling took over the earlier row's ID only if that had committed.

**Fix.** It takes an aborted row's ID too, as in fb3f8a36, and is refused.

**Test.** `an_aborted_row_stays_aborted_when_it_is_respelled` fails without the fix.

**Cost.** If the spelling was the mistake, as with `007` for `7`, the fixed row needs a new name.
