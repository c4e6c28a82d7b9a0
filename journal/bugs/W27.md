# W27: the TypeScript client sent other arguments than it was given

**How it showed.** An independent check passed `2 ** 60`, and the call committed with 1152921504606847000. A `Map` or a `Set` committed as `{}`, and an invalid `Date` as `null`.

**Cause.** The client refused only numbers that are not finite, and left the rest to the rules of `JSON.stringify`. Those print a large number with rounded digits, and any other object by its own properties.

**Fix.** The client writes JSON itself. A whole number gets all its digits. Apart from what JSON has, it takes only a `bigint`, an ordinary object, and what `toJSON` returns of those. Anything else throws a `TypeError` before the call is sent.

**Test.** `an argument is sent as exactly what it is` and `an argument that JSON would change is refused before it is sent`, in `clients/typescript/test/scripted.test.ts`. Both failed before.

**Cost.** An object with a function among its own properties is now refused, where that property was left out.

**A second fix.** An event with half of a surrogate pair, or with `1e999`, is JSON that Python cannot decode, and its client raised at that event for ever. Now each value is decoded by itself, and such a one is given as a `msgspec.Raw`
(`test_an_event_that_python_cannot_decode_does_not_block_the_next`, which failed before). That costs one more copy of each event.

**Attacked.** An independent check ran the original case against a cluster, and read the encoder for holes in arrays, `toJSON` and boxed values. It found nothing.
