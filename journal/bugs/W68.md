# W68: The TypeScript client took a broken stream of events for a complete one

**Found** by an independent check of clients and connectors.

**Seen.** Behind nginx, a loop with `follow: false` ended normally after 2,978 of 20,000 events, when the log was down for 12 s.

**Cause.** With `Connection: close`, Node's `fetch` does not notice that the final chunk is missing.

**Fix.** The client asks for `end=true`, and only the line `null` ends its stream.

**Test.** "a stream that ends without its last line is read on".

**Cost.** This client needs a gateway of this release for `follow: false`.
