# W139: a true repeat got `id_reused` beside a default such as `rate: float = 0`

**Found** by an independent check of the clients, on real processes.

**Seen.** A typed call committed, and the same line with the same ID was then rejected. That took such a default on a parameter and a first attempt from fb3f8a36's client, or an upgrade that added such a member to a record.

**Cause.** The client [tries other forms](W67.md) that the function reads as identical values. But a default is put in as it is written, as the `int` 0 or a tuple, while the form that spells it out is decoded, to `0.0` or a list.

**Fix.** Two values of a parameter also match if one, spelled out, is the JSON that the other form has. A first version decoded it again, [which was too loose](W153.md).

**Test.** `test_also_if_a_default_is_not_of_the_declared_class` in `python/tests/test_repeats.py` failed before the fix.

**Cost.** A few more decodings, only after `id_reused`.

**Still open.** A call by name has only the OpenAPI document's defaults. If its first attempt came from fb3f8a36's client, and a model's unset member has a default that a validator changes or that holds a set, the repeat gets `id_reused`.
The document shows neither what the validator makes of that default nor, inside a nested default, which list is a set. Taking every unset member for the default was tried in W67, and gave another model's call the first reply. A typed call matches.
`test_a_repeat_by_name_matches_if_a_validator_changes_a_default` is expected to fail.
