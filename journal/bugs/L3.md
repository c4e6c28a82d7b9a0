# L3: a stored datetime lost its offset

**How it showed.** A call stored 00:30 on 1 March at +09:00, and the next call read 15:30 on 28 February.

**Cause.** MessagePack's timestamp is only an instant, and msgspec uses it for every datetime that has a zone.

**Fix.** A datetime with an offset other than zero is stored as RFC 3339 text, at any depth of a field or of a sorted map's value.
A zone whose offset varies, such as a `ZoneInfo`, has no such text. Storing one aborts with `bad_field`, and the message says what to store instead.

**Test.** `test_a_datetime_keeps_its_offset` and the generated types in `python/tests/test_stored.py`.

**Cost.** Such a value is encoded twice, and takes about 20 bytes more. Earlier versions can read the text. Values that they stored stay in UTC.

**Attacked.** An independent check tried offsets in keys, sets and records, from `strptime` and `astimezone`, and the first and last dates. All kept their offset. A zone with a name of its own, such as `JST`, aborts, since the name would be lost.
