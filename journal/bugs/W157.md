# W157: a true repeat got `id_reused` if it had an `int` for a `float` beside a new member

**Found** by a review of the fix for [W153](W153.md), on real processes. That fix had brought back a part of [W139](W139.md).

**Seen.** `line(Line(3))` committed, where `Line.price` is a `float`. After an upgrade that added `discount: float = 0`, the same line with the same ID got `id_reused`. So did an `int` for a `Decimal`.

**Cause.** The whole decoded argument was spelled out, with `3.0`, and compared with the JSON that was sent, with `3`.

**Fix.** The two forms are compared part by part. A part matches if both have the same JSON for it, or if one has just what the other is read as. Still no value is decoded twice.

**Test.** `test_a_repeat_may_have_an_int_for_another_number_beside_a_new_member` in `python/tests/test_repeats.py` failed before the fix.

**Cost.** None was seen. Only a call that has got `id_reused` runs this.
