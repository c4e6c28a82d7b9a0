# W143: a result or an event can lack a dataclass's member that has its default

**Found** while fixing [W139](W139.md), in the test kit.

**Seen.** A function took `Line`, with `extra: int = 7`, from the JSON `{"cents": 1}`. It read 7. But when it returned or emitted that value, the JSON had no `extra`.

**Cause.** msgspec's decoder leaves a plain default in the class, and its encoder writes only what the instance has. A `Value`, a model, an `attrs` class and a dataclass with `slots=True` are written in full.
A typed Python client puts the default back, and the OpenAPI document shows it. A stored value is safe, since an upgrade may not change a default that it lacks.

**Still open.** Filling those members in after each decoding would fix it. But it changes the results, events and stored bytes of calls that earlier builds have logged, and their replay must give the same. It needs a new version of those semantics, and has not been built.

**Test.** `test_a_result_has_the_members_that_its_argument_left_out` in `python/tests/test_known_issues.py` is expected to fail.
