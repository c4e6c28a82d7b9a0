# The exceptions in the documents

At commit 3d6868b, the documents made these exceptions to their own promises. Some were written after a run had failed. Each has one of four verdicts:

- **Removed** by a fix.
- **Unavoidable**: no system could keep the promise in that case, for the reason given. These are arguments, and not test results.
- **Known issue**: the promise stands, and [the README](../../docs/known-issues.md) lists the shortfall. If no bug is named, no fix has been tried and no test shows it.
- **Not yet examined.**

## Durability and damage

| exception | verdict |
|---|---|
| `--accept-replay-through` gives up the final replies since the last checkpoint. | **Unavoidable** for a system that logs calls. The first outcome of code that is not deterministic cannot be computed again. Without the option the workers stop, and no reply changes. |
| A replica's disk counts as lost until its replacement has caught up. | **Unavoidable.** A write that two of three replicas confirmed has one copy until then, and a second loss can take that. |
| Your own Kafka and S3 need a manual procedure when a disk is replaced. | **Unavoidable** for a client, and listed as a known issue. The replicas elect and truncate among themselves before any client can reach them, and a client sees only the result. It could keep the calls only by holding a replicated copy of its own. The cluster does not go on without them ([L7](L7.md), [L8](L8.md)), and [L10](L10.md) has a test. |
| Some losses on a bundled replica's disk leave no trace. | **Known issue.** [L10](L10.md) to [L13](L13.md) narrowed it to the last moment of a running Ceph replica, or a machine that is restored with its memory, while one peer is behind and the other is away. |
| A machine that is restored with its memory, or a mounted file system that is rolled back, is not noticed. | **Known issue.** For the machine it is **unavoidable** ([L10](L10.md)). The file system is noticed at the replica's next start, except for Ceph's last moment ([L13](L13.md)). |
| An old copy of the log is not noticed if no running node saw the newer records. | **Removed** by [L7](L7.md), if the store or any worker's folder knows of them. The rest is **unavoidable**: nothing is left that differs from a cluster which never got those calls. |
| A file of the same name from another embedded log is not noticed. | **Removed** by [L7](L7.md). It is **unavoidable** for files that were mixed up while an earlier build had them, since nothing in those names their log. |
| There is no recovery if the replay of a committed epoch always crashes. | **Unavoidable** for a system that logs calls. The call cannot be skipped, since it was confirmed, and only a run gives its effects. [H33](H33.md) has the argument. |
| A damaged large value stops a recovery that must run a call which read it. | **Removed** by [H33](H33.md) for damage that parity repairs. The rest is **unavoidable**: no redundancy survives the loss of all of its copies. |
| A restored cluster's positions are only above the backup's, if the restoring machine's clock is behind. | **Unavoidable.** A backup cannot know what the original did later, so only a clock can bound that. |

## Transactions, IDs and reads

| exception | verdict |
|---|---|
| A call very near the stack or recursion limit may abort where a serial run would not. | **Unavoidable**, and harmless like `set_aside`: the abort is final and has no effect. [W16](W16.md) has the argument. |
| A chain of dependent reads takes an epoch for every two keys. | **Known issue.** [B2](B2.md) gives a stalled transaction more rounds in each epoch, but a long chain still takes many. |
| While the store is down, an old ID gets `retry`. | **Unavoidable** with bounded memory. The reply is only in the store, and any other answer could be wrong. |
| While the store is down, a few new IDs get `retry`. | **Unavoidable** with a few bytes of memory for each old ID, since such a filter must have false matches. |
| A read that needs over 64 MiB of old versions may get `retry`. | **Removed** by [B2](B2.md), unless its keys keep changing too, or so much is overwritten while its copies are sent. That is a **known issue**. |
| With an ID, an unknown function or a bad argument gets `retry` while the cluster is down or overloaded. | **Unavoidable.** The ID may have a final reply from before an upgrade, which must be returned, and only a worker can tell. |

## Progress

| exception | verdict |
|---|---|
| Very large state takes over 30 s to recover. | **Unavoidable** for a system that loads its state, since that takes time in proportion to its size. Standby copies would double the memory, and would not help once all workers are lost. |
| Starved machines take over 30 s. | **Unavoidable.** No time can be promised without CPU time. |
| A long outage of the store, followed by the loss of workers whose redo logs are missing, takes over 30 s. | **Removed** by [H37](H37.md) and [H38](H38.md), unless under an eighth of the busy workers are left. That is a **known issue**. |
| A broker of your own Kafka with a slow disk slows or stops commits. | **Known issue.** [H30](H30.md) says why an election does not help, and why a reassignment was undone. |
| A broker of your own Kafka that accepts no connections stops commits. | **Removed** by [H30](H30.md), if Kafka lets the nodes elect leaders, and the broker has not dropped its followers by then. That is a **known issue**. |
| The watchdog does not help if only Epochwright's nodes cannot reach a broker. | **Removed** by [H30](H30.md). |
| After a crash of all three brokers, your own Kafka may need all three. | **Known issue.** |
| A rebooted bundled replica does not count until it has been checked. | **Known issue.** It is deliberate: the replica cannot tell a reboot from a rollback of its disk, and trusting it could lose data. |
| A busy cluster may place partitions by load, up to 20% above the average. | **Unavoidable** if a skewed load is to be spread. With three hot partitions of 1,024 on eight workers, as in `hot_partitions_are_parted_once_and_counts_return_when_they_cool`, equal counts leave some worker 28% above the mean load. Counts stay equal under an even load, and become so again when the skew ends. |
| An innocent call is set aside if its worker is killed during three of its retries. | **Removed** by [W2](W2.md). A call that has another process kill its worker is then only held, which is **unavoidable**: nothing tells that from an operator's kill. It is a **known issue** that one which crashes an older thread, or crashes so that no handler runs, is only held too. |
| A worker stays within its memory limit only if that is at least 1 GiB. | **Unavoidable** for some minimum. With 256, 320 and 512 MiB, two workers stayed within the limit through a sale, 300 MB of profiles and a kill, in one run each. With 192 and 128 MiB they did too, but did not finish the loads. With 64 MiB they took 100. A limit below 512 MiB gets a warning. One below 256 MiB is refused ([B17](B17.md)). |

## Time, timers and events

| exception | verdict |
|---|---|
| If most clocks jump ahead, IDs expire early. | **Unavoidable.** After a stop, that looks the same as time that has passed. [W9](W9.md) fixed the case of a minority of clocks. |
| A timer is late if more are due than the cluster can run. | **Unavoidable.** [B3](B3.md), [B4](B4.md) and [B6](B6.md) fixed late timers that did not have this excuse. |
| A timer is late while its topic is blocked, once its worker's reserve is used up. | A **known issue** ([B20](B20.md)), as is our own limit of 256 topics ([B5](B5.md)). In the end it is **unavoidable**, since the timer could run only by losing its event or by keeping events without a bound. |
| An entity's events have no order across a change of a Kafka topic's number of partitions. | **Removed** by [W24](W24.md). |

## Purging

| exception | verdict |
|---|---|
| The replies of unexpired IDs remain. | **Unavoidable.** A repeat must get its first reply. |
| Events remain. | **Unavoidable** unless `--events` drops them, since every committed event must appear. That the bytes of a quiet Kafka partition outlasted both is **fixed**, unless the workers lack rights in Kafka. That is a **known issue**, and so is their return after a restart of the bundled Kafka ([L18](L18.md)). |
| Dropped fields, and the earlier values of converted ones, remain. | **Removed** by [B9](B9.md). A pending timer of a dropped type stays until it falls due. |
| Backups, the nodes' output and freed blocks of disks remain. | **Unavoidable.** They are outside the log and the store, where the command has no access. |
| An upload that arrives after the purge remains until the next clean-up. | **Unavoidable** with a store that cannot refuse a write in advance. [B16](B16.md) has the argument, and made that about 5 s. |

## Applications and upgrades

| exception | verdict |
|---|---|
| An upgrade does not notice a float that rounds, or a set that drops duplicates. | **Removed** by [L5](L5.md). Such an upgrade is refused. |
| The version does not cover dependencies and data files. | **Removed** for Python by [W4](W4.md) and [W5](W5.md), apart from the system's files and [which files exist](W36.md). For Rust by W5, apart from what differs between builds of one source. Those are **known issues**. |
| `Some(None)` is read back as `None`. | **Removed** by [L4](L4.md). The call aborts with `bad_field`. |
| C extensions, environment variables and some kinds of IO are not detected. | **Known issue.** [W5](W5.md) removed it for the variables that a Python application reads itself. Detecting all of them would take a sandbox. |

## Deployment and security

| exception | verdict |
|---|---|
| The Compose file and the Helm chart have never run on real Docker or Kubernetes. | **Known issue.** |
| The bundled Kafka and Ceph are not secured. | **Examined**: no promise covers them, as [the security policy](../../SECURITY.md) says. Every port of their daemons and sidecars is on 127.0.0.1, and a test shows that they refuse any other address without `--insecure`. Other users of the same machine can reach them, even with `--credentials`. |
| A gateway has no limits for each client. | **Removed** by [V1](V1.md), [V5](V5.md) and [V7](V7.md) for strangers, slow clients and large requests. A token's small calls and its connections have no share of their own: too many are an overload. |
| Python's check of arguments has no time limit. | **Removed** by [V6](V6.md) and [V10](V10.md). |
| A client can choose members that collide in a set which a Python function builds itself. | **Unavoidable** while functions are plain Python, whose integers hash to themselves. The runtime cannot know what a function will do with a list. A call that hangs a worker is set aside. |
