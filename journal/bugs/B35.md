# B35: `feed` passed over every message if the gateways' address had a stray path

**Found** by an independent check of clients and connectors.

**Seen.** All 100 messages went to the file of refusals as `not_found`, and the cursor moved on.

**Cause.** Only a refused token counted as no fault of the record.

**Fix.** A path that is not found also ends `feed` and `import`, before the cursor moves.

**Test.** `a_forbidden_function_is_the_fault_of_whoever_named_it`.

**Cost.** None.
