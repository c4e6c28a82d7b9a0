# W38: the test kit ran calls that a gateway rejects

**How it showed.** An independent check sent 49 calls both to the kit and to a cluster. The kit committed those with an empty key, a key of over 1,024 bytes, or arguments of over 1 MiB. The cluster rejected them.

**Cause.** Since [W19](W19.md) the kit has used the gateway's code for the form of the arguments, but not for the key and the size.

**Fix.** It uses the gateway's code for those too, in both languages.

**Test.** `test_the_kit_rejects_the_keys_and_sizes_that_a_gateway_does` in `python/tests/test_plain_python.py`.

**Cost.** A test that relied on such a call now fails.

**Limits.** A line of a batch also counts its ID and its names towards the 1 MiB, and the kit does not. So it still runs a call whose arguments are just below that limit.

**Attacked.** An independent check ran the kit's tests of Larkspur in both languages, and those of the Python guide, tutorial and template. They pass.
`calls_that_a_cluster_would_shed_are_sent_again` had read a key of 8,000 bytes directly. Its workload is unchanged, and it now checks all eight counts in place of one, so it is at least as strict.
