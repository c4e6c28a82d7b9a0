# H75: `feed` never ran a backlog over a slow link

**Found** by an independent check of clients and connectors.

**Seen.** At 50 Mbit/s it fetched 560 MB and ran none of 40,000 messages.

**Cause.** It had the settings of the log: a timeout of 1 s, and 1 MiB for each of 36 partitions in a fetch.

**Fix.** A fetch has 2 MiB in all, and 30 s.

**Test.** `a_fetch_fits_its_timeout_on_a_slow_link` checks only those settings. Kafka names its own addresses, so the tests' brokers cannot be put behind a proxy.

**Cost.** A request to a frozen broker is given up later.
