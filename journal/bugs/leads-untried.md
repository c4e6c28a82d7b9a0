# Leads that nobody has tried

The last independent checks and reviews saw or suspected these. None is confirmed, and none has a test. Those that could lose data or answer wrongly come first.

| lead | from |
|---|---|
| With serde_json's `preserve_order`, a `Value` that a client sends might arrive sorted. | reading |
| [H97](H97.md) might remain if clients want only one follower. | reading |
| A feeder waited behind a message whose validator never ends, for the 9 s that it was watched. It also checks each rejected message again, which took about 12 s for 1,380. | one run |
| `/v1/events` answered 503 between an accepted replay that differed and its first checkpoint. | runs before and after L45's last fix |
| After a kill and a restart of `up`, a gateway kept exiting with status 1 about every 15 s, as it does if its port is in use. Its log was not kept. | one run |
| fb3f8a36's `up` did not start within a minute on a folder that had crashed under this release. This release opened it whole. | one run |
| The scrub compares the store's room with a whole object's size, not its mirror's, so it may add fewer mirrors than fit. | reading |
