# W70: Commands took a 404 for success

**Found** by an independent check of the commands.

**Seen.** With a stray path in `--gateways`, `suspects cancel` said that the call was set aside.

**Cause.** The client accepted 404 and 409 on every route, though only a lookup means an answer by them.

**Fix.** Only a lookup accepts them.

**Test.** `a_path_that_is_not_found_is_no_success`.

**Cost.** None.
