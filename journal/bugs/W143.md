# W143: a result or an event can lack a dataclass's member that has its default

**Found** while fixing [W139](W139.md), in the test kit.

**Seen.** A function took `Line`, with `extra: int = 7`, from the JSON `{"cents": 1}`. It read 7. But when it returned or emitted that value, the JSON had no `extra`.

**Cause.** msgspec's decoder leaves a plain default in the class, and its encoder writes only what the instance has. A `Value`, a model, an `attrs` class and a dataclass with `slots=True` are written in full.
A typed Python client puts the default back, and the OpenAPI document shows it. A stored value is safe, since an upgrade may not change a default that it lacks.

**What was left.** Filling those members in after each decoding would fix it. But it changes the results, events and stored bytes of calls that earlier builds have logged, and their replay must give the same. It needs a new version of those semantics, and has not been built.

**Final fix.** A result, an event or an export that has such a dataclass is written from a copy that has all members. Arguments and stored bytes stay as they were, so repeats still match. A replay of an earlier build's log would differ for such a call, so the changelog asks for a clean stop. `test_a_result_and_an_event_have_the_members_that_an_argument_left_out` is in `python/tests/test_passed_values.py`.
