# K14: Python values that changed on their way

**Found** by a review of the documents' caveats.

**Seen.** In events, results and clients' arguments, an offset with seconds was rounded to whole minutes. A `datetime` lost its `ZoneInfo`.

**Cause.** JSON's times have only an offset in minutes, and only calls between functions checked for that.

**Fix.** `to_json` refuses such an offset, and a `time` whose zone has no offset, on every way.

**Test.** `test_a_generated_value_arrives_as_it_is_or_is_refused` in `python/tests/test_passed_values.py`.

**Cost.** That of [W54](W54.md).

**What was left.** A `datetime` with a `ZoneInfo` arrives as the same time with a fixed offset. A refusal was built and [taken back](../passed-values.md), because the guide promises that this works, and programs rely on it.
To carry the zone's name would change the JSON of stored timers and request IDs, and no other language's client could read it.
It could be carried between functions alone, but that was not built, since it breaks programs that follow the guide. A callee that stores its argument would abort, as a field refuses a `ZoneInfo`.
Worse, Python subtracts two times of one zone by their clocks. So a callee's `end - start` would silently change by an hour across a change to summer time.

So no fix is possible while programs that follow the guide keep their results. Take one that passes two times in Paris to a callee, which stores the first and returns the hours between them. The guide of fb3f8a36 says that they arrive with fixed offsets.
They can arrive so, arrive with their zone, or be refused. The second aborts that program or changes its result, and the third aborts it. To refuse only later arithmetic fails it too, since `start + timedelta(hours=24)` is right in one program and an hour off in another.

**Final fix.** We broke those programs after all, since 20:00 silently became 21:00. [Such a `datetime` is refused](../passed-values.md#between-functions-nothing-is-converted), as in a field. Only JSON for a client or an event still has just its offset. `test_a_datetime_with_a_zone_is_refused_wherever_it_would_be_read_as_one` is in `python/tests/test_passed_values.py`.
