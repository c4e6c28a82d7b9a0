# K22: the bundled Ceph was open, even with credentials

**Found.** The documents admitted it.

**Seen.** With `up --replicated --credentials`, any user of the machine could read and change the store, through S3 with a published key, or through Ceph's own ports with none.

**Cause.** The launcher turned Ceph's authentication off.

**Fix.** With credentials, `up` makes a random key file, and the launcher turns cephx on and gives the S3 user a secret key (`testing/infra/src/ceph/keys.rs`). No key is on a command line.
Each node registers its key when it starts, so an existing folder needs no step. A secret S3 key alone would have left the same data open on the OSDs' ports.

**Test.** `with_credentials_the_bundled_store_shuts_strangers_out`, in `examples/larkspur/tests/cluster/security.rs`. It starts one folder with credentials, without and with again. Only without them do the published key and a client with no key get in. It fails without the fix.
In one of six runs its first start failed, and the output was not kept. Other test runs on that machine used the same ports with separate locks, which may be the cause. Four more starts by hand succeeded.

**Cost.** With credentials, each Ceph node asks the monitors once or twice more when it starts. We did not measure what cephx's signatures cost.

**The launcher's Kafka was open too,** while `up` moved an earlier release's folder off it. With credentials, `up` now makes a password for it (`testing/infra/src/kafka/password.rs`).
Brokers and controllers ask for it through SASL's mechanism PLAIN, which stores nothing in their folders. The sidecar that serves their files asks for it too. The test is `with_credentials_the_bundled_kafka_shuts_strangers_out_and_can_be_left`.

**Limits.** Both are for tests, and encrypt nothing, not even Kafka's password. The datagrams in which launchers say that they are waiting are not signed.
