# W200: a Python call that came back missed its caller's changes if one of them was slow

**Found** by [the check of slow functions](../slow-functions-check.md), before any release had helpers.

**Seen.** A slow function appended to a list field and called an entity, which read that list back. It got `[]`, and that answer committed, six times of six. If the callee changed the list, the call aborted with `stale_field`.

**Cause.** Python saves a mutable field only when a call that has come back uses it, and finds it in the memory of its own thread. Caller and callee could now be in two processes. And a callee's dialogue held its caller's writes, although they were not among its inputs.

**Fix.** In an interpreted application, a request stays in the step from the moment that a call comes back to an entity whose function is waiting. Its dialogues are dropped.
Saving all fields before each call in a helper was rejected: a value that is only complete after the call would abort there, and commit in the worker.

**Test.** `test_a_call_that_comes_back_sees_a_list_that_its_caller_has_changed`.

**Cost.** Such a request holds up all calls if it is slow, as it did before there were helpers.
