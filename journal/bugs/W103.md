# W103: `import` took an ambiguous `1.234` for a Rust `Decimal`

**Found** by an independent check of clients and connectors, and [as a lead](leads-clients.md).

**Seen.** In a file with semicolons, `1.234` was deposited as it stood, although it may have meant 1234.

**Cause.** That type's schema takes both text and numbers, and a cell for any parameter that takes text was passed unchecked.

**Fix.** If the parameter takes numbers too, such a row is refused, unless it has run before.

**Test.** `test_a_doubtful_number_is_refused_although_text_would_do`, and `a_point_is_doubtful_where_both_text_and_numbers_are_taken` with that type's schema.

**Cost.** Where `1.234` is meant as text, the file needs commas, or NDJSON.
