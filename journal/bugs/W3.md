# W3: reading a Python field counted as writing it

**How it showed.** A read got `not_read_only`, and a call that only read brought an entity into being. It took an `int` in a container of floats, or an upgrade that added a member with a default.

**Cause.** To notice a change in place, the runtime encoded the value and compared that with the stored bytes. Decoding and encoding need not give the same bytes again.

**Fix.** The value is compared with a second copy that is decoded from the same bytes. That also notices a change that leaves the encoding as it was.

**Test.** `test_reading_a_field_does_not_write_it` and its neighbours in `python/tests/test_stored.py`.

**Cost.** A run that reads a mutable field decodes it twice and compares, where it decoded and encoded it once.

**Attacked.** An independent check tried reads of flags, `TypedDict`s, records with `omit_defaults`, and records that hold a pattern, a logger or a lock. None counted as a write.
