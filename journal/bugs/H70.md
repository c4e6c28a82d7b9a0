# H70: one forbidden message stopped `feed`

**Found** by an independent check of the connectors.

**Seen.** A message named a function that the token did not allow, and the feeder ended at every start.

**Cause.** Every `forbidden` was blamed on the token.

**Fix.** If records name their own functions, it refuses the record. With `--function` it still ends the command.

**Test.** `a_forbidden_function_is_the_fault_of_whoever_named_it`.

**Cost.** With a token that allows too little, such records go to the file of refusals. Their IDs stay unused, so a later run can send them.
