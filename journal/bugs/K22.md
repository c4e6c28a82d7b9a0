# K22: the bundled Ceph was open, even with credentials

**Found.** The documents admitted it.

**Seen.** With `up --replicated --credentials`, any user of the machine could read and change the store, through S3 with a published key, or through Ceph's own ports with none.

**Cause.** The launcher turned Ceph's authentication off.

**Fix.** With credentials, `up` makes a random key file, and the launcher turns cephx on and gives the S3 user a secret key (`testing/infra/src/ceph/keys.rs`). No key is on a command line.
Each node registers its key when it starts, so an existing folder needs no step. A secret S3 key alone would have left the same data open on the OSDs' ports.

**Test.** `with_credentials_the_bundled_store_shuts_strangers_out`, in `examples/larkspur/tests/cluster/security.rs`. It starts one folder with credentials, without and with again. Only without them do the published key and a client with no key get in. It fails without the fix.
In one of six runs its first start failed, and the output was not kept. Other test runs on that machine used the same ports with separate locks, which may be the cause. Four more starts by hand succeeded.

**Cost.** With credentials, each Ceph node asks the monitors once or twice more when it starts. We did not measure what cephx's signatures cost.

**Still open.** Ceph's data is not encrypted. The launcher's Kafka has no authentication; `up` runs it only while it moves an earlier release's folder off it.
`testing/known-bugs/bundled-kafka-answers-anybody.py` is expected to fail. No fix was tried.
