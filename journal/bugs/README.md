# Bugs

Independent checks found these bugs in commits 3d6868b, cd38d0cb and fb3f8a36, or while they were being fixed. Each file says how the bug showed, its cause, the fix, the test and the cost.
A bug is *open* or *partly fixed* if its file has a paragraph **Still open**, and what is left is then listed as a [known issue](../../docs/known-issues.md). A paragraph **Limits** says where a fix ends without breaking a promise.

[What the fixes cost](#what-the-fixes-cost) is at the end. [The exceptions in the documents](exceptions.md) have a page of their own. Leads are listed by area: [clients](leads-clients.md), [cluster](leads-cluster.md), [engine](leads-engine.md), [log](leads-log.md), [python](leads-python.md), [snapshots](leads-snapshots.md). [Some](leads-untried.md) are untried.

## Lost data

| | bug | state |
|---|---|---|
| [L1](L1.md) | Forked processes made the same request IDs | fixed |
| [L2](L2.md) | Python committed a value that read back as another | fixed |
| [L3](L3.md) | A stored datetime lost its offset | fixed |
| [L4](L4.md) | Rust committed a value that could not be read back | fixed |
| [L5](L5.md) | An upgrade that lost data was accepted | fixed |
| [L6](L6.md) | An upgrade turned one member of an enum into another | fixed |
| [L7](L7.md) | An old copy of the log, or another log's files, were believed | fixed |
| [L8](L8.md) | Commits went on over an emptied store | fixed |
| [L9](L9.md) | Workers with different stores formed one cluster | fixed |
| [L10](L10.md) | One broker without its tail cut the other two short | fixed within the fault model |
| [L11](L11.md) | One bit beside the records emptied all three replicas | fixed |
| [L12](L12.md) | A damaged log won the comparison | fixed |
| [L13](L13.md) | One bit in an OSD's write-ahead log lost the newest checkpoint | fixed within the fault model |
| [L14](L14.md) | The embedded log confirmed records on top of pages that never reached the disk | fixed |
| [L15](L15.md) | Appends went on in a segment that the next start deleted | fixed |
| [L16](L16.md) | A late PUT replaced a merged object | fixed |
| [L17](L17.md) | `backup --keep` destroyed backups | fixed |
| [L18](L18.md) | One wrong clock deleted fresh events | fixed |
| [L19](L19.md) | A power cut undid finished commands | fixed |
| [L20](L20.md) | A changed `default_factory` was accepted | fixed |
| [L21](L21.md) | The Rust check missed map keys, wrapped members of tuples and partly untagged enums | fixed |
| [L22](L22.md) | A stored name could pass to another variant or member | fixed |
| [L23](L23.md) | A pending timer's arguments were misread after an upgrade | fixed |
| [L24](L24.md) | The Rust check missed some defaults, and all that was beside a type without a schema | fixed |
| [L25](L25.md) | A paused node did not notice an old copy of the embedded log | fixed |
| [L26](L26.md) | A crash just after a purge of events restarted Kafka's partitions at offset 0 | fixed |
| [L27](L27.md) | A Rust type without `PartialEq` committed a value that read back as another | fixed |
| [L28](L28.md) | Topics of events inherited the brokers' size limit | fixed |
| [L29](L29.md) | Saving a lost object again passed the memory limit | fixed |
| [L30](L30.md) | An upgrade destroyed pending timers | fixed |
| [L31](L31.md) | The webhook skipped expired events | fixed |
| [L32](L32.md) | The lone log cut committed events off a topic | fixed |
| [L33](L33.md) | One lost object made later commits unreadable | fixed |
| [L34](L34.md) | An older backup replaced a newer one | fixed |
| [L35](L35.md) | `feed` skipped messages after a partition went back | partly fixed |
| [L36](L36.md) | A backup removed itself, because another history was ahead of it | fixed |
| [L37](L37.md) | A lost value stayed lost when it was written again as it was | fixed |
| [L38](L38.md) | Going back after a purge lost a dropped type's timers | fixed |
| [L40](L40.md) | `--accept-replay-through` took writes that the version could not read | fixed |
| [L42](L42.md) | `accept-loss` dropped events that came after the loss | fixed |
| [L39](L39.md) | A repeated restore passed an old backup off as the newest | fixed |
| [L41](L41.md) | A change to what was passed through `self` was lost | fixed |
| [L44](L44.md) | `--keep-for` removed fresh backups when a standstill ended | fixed |
| [L43](L43.md) | A change to an `attrs` record that was passed through `self` was lost | fixed |
| [L45](L45.md) | An accepted replay lost its events | fixed |
| [L46](L46.md) | A worker of the old cluster deleted a restored cluster's objects | fixed |
| [L47](L47.md) | One lost object locks an entity that has long indexed values | partly fixed |
| [L48](L48.md) | `backup --keep` deleted the kept backups' files if a listing was empty | fixed |
| [L180](L180.md) | b852ea0f took this build's first append for damage, on all three replicas | fixed |
| [L450](L450.md) | New events in an older copy of a topic could be trimmed | fixed |
| [L510](L510.md) | An old log passed if the first worker's later objects were lost | fixed |

## Wrong answers

| | bug | state |
|---|---|---|
| [W1](W1.md) | Calls ran with an old time, and their timers ran early | fixed |
| [W2](W2.md) | Kills from outside aborted a correct call | partly fixed |
| [W3](W3.md) | Reading a Python field counted as writing it | fixed |
| [W4](W4.md) | A module of the application's own package was not in its version | fixed |
| [W5](W5.md) | Edited source ran under the old version | fixed |
| [W6](W6.md) | A call to a function that the workers lack used up its ID | fixed |
| [W7](W7.md) | A cursor of another cluster or of a deleted topic skipped events | fixed |
| [W8](W8.md) | A set in the arguments made a repeat look like another call | fixed |
| [W9](W9.md) | One wrong clock of three moved the time a year ahead | fixed |
| [W10](W10.md) | A cancelled timer ran after its type was renamed | fixed |
| [W11](W11.md) | Going back misread a sorted map's entries | fixed |
| [W12](W12.md) | An export believed a deposed Kafka leader | fixed |
| [W13](W13.md) | An export by another version showed dropped entities | fixed |
| [W14](W14.md) | An aborted call's generator wrote to another key | fixed |
| [W15](W15.md) | A copy of a default field could not be changed | fixed |
| [W16](W16.md) | The recursion limit depends on caches | closed: a final abort with no effect |
| [W17](W17.md) | A `msgspec.Raw` result could forge another call's reply | fixed |
| [W18](W18.md) | A Rust caller could ignore two of the runtime's aborts | fixed |
| [W19](W19.md) | The test kit passed other arguments than a cluster | fixed |
| [W20](W20.md) | Over HTTP/1.0 a broken stream looked complete | fixed |
| [W21](W21.md) | A round integer became a float | fixed |
| [W22](W22.md) | A restore took an older backup when the newest had lost its index | fixed |
| [W23](W23.md) | Arguments, results and events changed silently on their way | fixed |
| [W24](W24.md) | Adding partitions to a Kafka topic broke the order of an entity's events | fixed |
| [W25](W25.md) | Later calls saw an aborted call's change to a large Value | fixed |
| [W26](W26.md) | A module in a zip file was not in the version | fixed |
| [W27](W27.md) | The TypeScript client sent other arguments than it was given | fixed |
| [W28](W28.md) | An old copy of one topic of the embedded log skipped events silently | fixed |
| [W29](W29.md) | Another cluster's snapshot object passed for this one's | fixed |
| [W30](W30.md) | Python gave an event another ID | fixed |
| [W31](W31.md) | A closed Python client ended its events as if they were complete | fixed |
| [W32](W32.md) | `export` printed `null` for a Python infinity | fixed |
| [W33](W33.md) | `export` printed values in their binary form | fixed |
| [W34](W34.md) | The Rust client changed arguments on their way | fixed |
| [W35](W35.md) | A cache answered for an argument that was only equal | fixed |
| [W36](W36.md) | Which data files exist is not in a Python version | fixed |
| [W37](W37.md) | Python functions ignored the module's `decimal` context | fixed |
| [W38](W38.md) | The test kit ran calls that a gateway rejects | fixed |
| [W39](W39.md) | Purged events came back when Kafka restarted | fixed |
| [W40](W40.md) | The order of a `HashMap` stopped a recovery | fixed |
| [W41](W41.md) | The guard against IO broke a library that loads lazily | fixed |
| [W42](W42.md) | An integer wrapped around and was committed | fixed |
| [W43](W43.md) | A flag file split one version | fixed |
| [W44](W44.md) | One start with a wrong clock left the time a year ahead | fixed |
| [W45](W45.md) | Declared constraints were ignored | fixed |
| [W46](W46.md) | A cache kept an aborted call's state | fixed |
| [W47](W47.md) | Three silent traps in Python | fixed |
| [W48](W48.md) | `purge` succeeded on a bucket that kept the data | fixed |
| [W49](W49.md) | An ID could change on its way | fixed |
| [W50](W50.md) | An upgrade misreads a running action's result | fixed |
| [W51](W51.md) | An abort through `self` can be caught | fixed |
| [W52](W52.md) | A model in a union arrived as another class | fixed |
| [W53](W53.md) | A model's defaults were replaced by the receiver's | fixed |
| [W54](W54.md) | Infinities, secrets and sets inside a model | fixed |
| [W55](W55.md) | `import` ran committed rows twice | fixed |
| [W56](W56.md) | Malformed CSV rows were misread | fixed |
| [W57](W57.md) | A query missed the entity that its own function had just made | fixed |
| [W58](W58.md) | An index misses entities that have only dropped fields | fixed |
| [W59](W59.md) | A woken worker brought purged events back | gone with [Kafka as a log](../one-log.md) |
| [W60](W60.md) | A failed copy of a segment outlived a purge | fixed |
| [W61](W61.md) | A cancelled job ends as not cancelled | fixed |
| [W62](W62.md) | A lookup was answered for another ID | fixed |
| [W63](W63.md) | An index misorders long keys | fixed |
| [W64](W64.md) | A second range dropped the first bound | fixed |
| [W65](W65.md) | `forward` let events overtake one that Kafka refused | fixed |
| [W66](W66.md) | A unique index grants a duplicate to an entity that is made again | fixed |
| [W67](W67.md) | A repeat was rejected after an upgrade had added an optional parameter | partly fixed |
| [W68](W68.md) | The TypeScript client took a broken stream of events for a complete one | fixed |
| [W69](W69.md) | The TypeScript client left out getters | fixed |
| [W70](W70.md) | Commands took a 404 for success | fixed |
| [W71](W71.md) | `--until` and `--keep-for` went wrong once a restore had set the time back | fixed |
| [W72](W72.md) | An action from a backup is called refused | fixed |
| [W73](W73.md) | An export shows the mark of a purge as an entity | fixed |
| [W74](W74.md) | The index of a type without functions is empty | fixed |
| [W75](W75.md) | Records with an empty `id` ran only once | fixed |
| [W76](W76.md) | A purge leaves a dropped field's value in an index's note | fixed |
| [W77](W77.md) | A cursor from before a topic's first event passed over an accepted loss | fixed |
| [W78](W78.md) | `--until` trusted dates that were wrong | fixed |
| [W79](W79.md) | A call through `self` changed values, and passed some that broke their hints | fixed |
| [W80](W80.md) | Bytes in a `dict` for a model arrived as their base64 text | fixed |
| [W81](W81.md) | A model's unset members arrived as set | fixed |
| [W82](W82.md) | An `Abort` with another base could be caught | fixed |
| [W85](W85.md) | A client's `OrderedDict` arrived sorted by key | fixed |
| [W83](W83.md) | A stuck action from a backup was called refused | fixed |
| [W84](W84.md) | An old confirmation vouched for a clock that had jumped since | fixed |
| [W86](W86.md) | A purged event was served from its repeat | fixed |
| [W87](W87.md) | A second purge left the keys of a dropped type | fixed |
| [W88](W88.md) | `upgrade --check` passed on an old checkpoint | fixed |
| [W89](W89.md) | `import` called a committed row malformed, and ran it again once it was fixed | fixed |
| [W90](W90.md) | `import` ran an aborted row again after it was respelled | fixed |
| [W93](W93.md) | A slow call was set aside after one interruption | fixed |
| [W94](W94.md) | A logical `!` turned off the check of a cast | fixed |
| [W95](W95.md) | A Rust client's `IndexMap` arrived sorted by key | fixed |
| [W98](W98.md) | A call that computes between its guesses was set aside | fixed |
| [W102](W102.md) | An index's bound gave wrong pages for keys with many NULs | fixed |
| [W104](W104.md) | Bits nearby turned off the check of a cast | fixed |
| [W105](W105.md) | An `IndexMap` in a plain struct still arrived sorted | fixed |
| [W96](W96.md) | `accept-loss` missed most partitions of a moved topic | fixed |
| [W97](W97.md) | After one accepted loss, a loss of older events was silent | fixed |
| [W99](W99.md) | A purge succeeded while a stuck job held a deleted key | fixed |
| [W100](W100.md) | A callee saw a field without its caller's change | fixed |
| [W101](W101.md) | A set-up on first use was still undone in part | fixed |
| [W109](W109.md) | A set-up of a `dateutil` object was undone in part | fixed |
| [W110](W110.md) | An aborted call's change stayed beside a `NamedTuple` | fixed |
| [W111](W111.md) | One harmless call ended the check for global counters | fixed |
| [W115](W115.md) | A set-up whose flag a library keeps was undone in part | fixed |
| [W116](W116.md) | An aborted call's change stayed beside a relative import | fixed |
| [B57](B57.md) | A second run got a stale field, so a correct cache aborted | fixed |
| [W120](W120.md) | A counter that was raised after its use issued duplicates | fixed |
| [W121](W121.md) | A set-up whose flag had a special name was undone in part | fixed |
| [B58](B58.md) | A set-up of loguru on first use aborted every later call | fixed |
| [W122](W122.md) | More ways to catch an `Abort` and commit | partly fixed |
| [W126](W126.md) | A cache in a `gather` stayed for good | fixed |
| [W127](W127.md) | A guard in a global never held | fixed |
| [W128](W128.md) | A counter in a collection issued duplicates through a call | fixed |
| [W129](W129.md) | An aborted call's change stayed beside `setattr` | fixed |
| [W130](W130.md) | A run counted although its callee had seen half a set-up | fixed |
| [W133](W133.md) | An interrupted trial made a cache stay for good | fixed |
| [W138](W138.md) | A pause of a worker made it undo a set-up in part | fixed |
| [W135](W135.md) | A standby applied a first run that an accepted replay had replaced | fixed |
| [W140](W140.md) | An upgrade passed although a pending timer then lost or misread its arguments | fixed |
| [W154](W154.md) | A pending timer loses a model's extra members in an upgrade | fixed |
| [W141](W141.md) | Reordering an enum changes the values that a conversion still makes | fixed |
| [W142](W142.md) | More casts of a plain amount wrap in a `#[functions]` block | fixed |
| [W330](W330.md) | A call that got `overloaded` ran | fixed |
| [W149](W149.md) | After an upgrade, a Pydantic model in a union is read as another | fixed |
| [B68](B68.md) | A cache that is cleared when full can abort | fixed |
| [W118](W118.md) | More set-ups on first use were undone in part | fixed |
| [W119](W119.md) | A set-up ran twice if a late import ran it too | fixed |
| [W200](W200.md) | A Python call that came back missed its caller's changes if one of them was slow | fixed |
| [W201](W201.md) | A call whose first import was in a helper aborted with `too_deep` | fixed |
| [W450](W450.md) | An export by another version printed its own defaults | fixed |
| [W451](W451.md) | A client's whole float arrived as an enum's integer variant | fixed |
| [W510](W510.md) | A function cannot catch the failed import of one of the application's modules | open |

## Security

| | bug | state |
|---|---|---|
| [V1](V1.md) | A stranger could fill a gateway's memory | fixed |
| [V2](V2.md) | A revoked token went on working | fixed |
| [V3](V3.md) | A revoked token worked again after a power cut | fixed |
| [V4](V4.md) | An argument whose decoding panicked stopped the gateway | fixed |
| [V5](V5.md) | Unread rejections locked a gateway for everyone | fixed |
| [V6](V6.md) | A colliding set passed the gateway's check | fixed |
| [V7](V7.md) | A revoked token kept all places for readers of events | fixed |
| [V8](V8.md) | A stranger could fill a gateway's memory with HTTP/2 streams | fixed |
| [V9](V9.md) | One token's unread rejections got other tokens refused | fixed |
| [V10](V10.md) | One argument stopped a Python gateway | fixed |
| [V11](V11.md) | Unknown flags filled a Python node's memory | fixed |
| [V12](V12.md) | An override made an internal function public | fixed |
| [V13](V13.md) | Some metrics needed no token on a secured cluster | fixed |
| [V14](V14.md) | A token without functions could commit calls | fixed |
| [V15](V15.md) | A token cancelled request IDs outside its prefix | fixed |
| [V16](V16.md) | A revocation was ignored after a missing newline | fixed |
| [V17](V17.md) | A revocation was ignored if other text preceded it on its line | fixed |
| [V190](V190.md) | The public reached a function whose mark an upgrade had removed | fixed |

## Halts, hangs and crashes

| | bug | state |
|---|---|---|
| [H1](H1.md) | A worker that answers pings and makes no progress was never evicted | fixed |
| [H2](H2.md) | A worker that cannot write to the store was never evicted | fixed |
| [H3](H3.md) | A worker without the store and the coordinators was never evicted | fixed |
| [H4](H4.md) | The wait for an unheard worker doubled with each view | fixed |
| [H5](H5.md) | Workers without the store held up a recovery for 30 s | fixed |
| [H6](H6.md) | Of two machines, the reachable one was evicted | fixed |
| [H7](H7.md) | A planned move gave a worker more than it could hold | fixed |
| [H8](H8.md) | One spare that kept stalling prevented a bootstrap | fixed |
| [H9](H9.md) | A leftover worker of another cluster stopped this one | fixed |
| [H10](H10.md) | A committed deletion ran every owner out of memory | fixed |
| [H11](H11.md) | The reply to a transaction that is too large differed in a replay | fixed |
| [H12](H12.md) | One isolated retry stopped all commits for minutes | fixed |
| [H13](H13.md) | The circuit breaker refused every function | fixed |
| [H14](H14.md) | A read of a function that an upgrade had removed panicked workers | fixed |
| [H15](H15.md) | A replay needed far more memory than the first run | partly fixed |
| [H16](H16.md) | A timer that killed its worker outside its function was not quarantined | fixed |
| [H17](H17.md) | A late import made a replay differ | fixed |
| [H18](H18.md) | Accepted sets hashed by address | fixed |
| [H19](H19.md) | A callee saw its caller's exception | fixed |
| [H20](H20.md) | `gather` and `all` ran on past the transaction's limits | fixed |
| [H21](H21.md) | A legal call of 60 MB never finished | fixed |
| [H22](H22.md) | With full memory even the deletion that would free it was refused | fixed |
| [H23](H23.md) | A repeated ID ran before it was checked | fixed |
| [H24](H24.md) | The engine panicked if a transaction passed 64 MiB after its abort | fixed |
| [H25](H25.md) | One slow OSD disk stopped all commits | fixed |
| [H26](H26.md) | One endpoint's 404 stopped every recovery | fixed |
| [H27](H27.md) | A failed roll kept the embedded log from starting | fixed |
| [H28](H28.md) | Compacted consumers' offsets kept Kafka from starting | fixed |
| [H29](H29.md) | A broker that refused connections was fenced only once | fixed |
| [H30](H30.md) | One broker that our nodes could not reach stopped all commits | gone with [Kafka as a log](../one-log.md) |
| [H31](H31.md) | One broker that served a damaged record stopped the workers | fixed |
| [H32](H32.md) | One damaged file kept all three brokers waiting | fixed |
| [H33](H33.md) | A damaged large value that a replay needs stopped the cluster | fixed |
| [H34](H34.md) | A Ceph that was full of garbage stayed full | fixed |
| [H35](H35.md) | A power cut while a store disk was being replaced stopped the monitors for good | fixed |
| [H36](H36.md) | A power cut emptied new certificates | fixed |
| [H37](H37.md) | Long epochs escaped the bound on a replay | fixed |
| [H38](H38.md) | A gap in the redo logs made a recovery take over 30 s | fixed |
| [H39](H39.md) | Calls that kept getting `retry` stalled a whole client | fixed |
| [H40](H40.md) | Each slow reader on Kafka took 60 MiB of a gateway | fixed |
| [H41](H41.md) | An `Abort` while a result was decoded hung the Python client | fixed |
| [H42](H42.md) | Four seeds missed the limit on progress after the faults | fixed: one seed of four, and the others break no promise |
| [H43](H43.md) | One write error ruined a monitor's database | fixed |
| [H44](H44.md) | A minority of machines waited for the others' clocks again after each crash | fixed |
| [H45](H45.md) | An evicted worker stayed out on a crowded machine | fixed |
| [H46](H46.md) | One odd value blocked a TypeScript client | fixed |
| [H47](H47.md) | Asking an OSD whether it had caught up could crash it | fixed |
| [H48](H48.md) | Calls that kept getting `retry` filled a Python client | fixed, except for [K54](K54.md) |
| [H49](H49.md) | The wait for absent clocks came on top of a late view | fixed |
| [H51](H51.md) | Nodes took up a certificate that no node would accept | fixed |
| [H52](H52.md) | A call that sent SIGINT to its own process was never set aside | fixed |
| [H53](H53.md) | A loop over a Python field was set aside if its calls came back | fixed |
| [H54](H54.md) | A slow call was shed for a healthy checkpoint, each time that it came | fixed |
| [H55](H55.md) | A store that was flaky for everyone got most workers evicted | fixed |
| [H56](H56.md) | A worker that checked a large map for an upgrade was evicted as stuck | fixed |
| [H61](H61.md) | A burst over a slow link never finished | fixed |
| [H62 and K38](H62.md) | A loop on a guess keeps restarting workers | partly fixed |
| [H63](H63.md) | No action runs while the time is ahead | fixed |
| [H64](H64.md) | Reads in an outage of the store filled the workers' memory | fixed |
| [H65](H65.md) | A job never ends on a long key | fixed |
| [H66](H66.md) | A replaced replica took its seat back | partly fixed |
| [H67](H67.md) | Two runs of one restore left a cluster that could not start | fixed |
| [H68](H68.md) | Two upgrades at once both waited for ever | fixed |
| [H69](H69.md) | `feed` stopped at a batch compressed with zstd | fixed |
| [H70](H70.md) | One forbidden message stopped `feed` | fixed |
| [H71](H71.md) | `forward` stopped for ever on a topic that takes only small batches | fixed |
| [H72](H72.md) | An S3 listing that ended with an empty token began again | fixed |
| [H73](H73.md) | A killed export held up a purge while the time stood still | fixed |
| [H74](H74.md) | Over TLS, three readers of events blocked all calls of their client | fixed |
| [H75](H75.md) | `feed` never ran a backlog over a slow link | fixed |
| [H76](H76.md) | A passing error at its start stopped a replica, or made it discard its data | fixed |
| [H77](H77.md) | A follower never found a restarted cluster | fixed |
| [H78](H78.md) | `up` could not open a folder that had crashed under another protocol | fixed |
| [H79](H79.md) | An eviction, and then a lost zone, left commits waiting for the store | fixed |
| [H80](H80.md) | A loop behind another entity's abort restarted a worker | fixed |
| [H81](H81.md) | An interrupted `upgrade --dir` stopped the cluster | fixed |
| [H82](H82.md) | Actions and upgrades stopped after the certificate authority was replaced | fixed |
| [H83](H83.md) | `upgrade` waited silently beside an old `drain` | fixed |
| [H86](H86.md) | A stalled reader of standard error stops commits | fixed |
| [H87](H87.md) | A loop that makes a call in each turn was never interrupted | fixed |
| [H89](H89.md) | A call that screening had held could kill workers for ever | fixed |
| [H88](H88.md) | Frequent views kept a worker that could not save | fixed |
| [H91](H91.md) | A flaky link to the log filled it with copies of cuts | fixed |
| [H92](H92.md) | One slow name could keep all workers from joining | fixed |
| [H93](H93.md) | Two live OSDs waited for a dead one | fixed |
| [H94](H94.md) | One nearly full disk and one dead replica stopped all commits | fixed |
| [H95](H95.md) | A loop over 30,000 entities once got no final reply | fixed |
| [H98](H98.md) | A starved store got nearly all workers evicted | partly fixed |
| [H99](H99.md) | Slow listings made the next recovery long | fixed |
| [H100](H100.md) | Each new view forgot that the store was crowded | partly fixed |
| [H101](H101.md) | A crashed `up --replicated` of fb3f8a36 did not open | fixed |
| [H106](H106.md) | One malformed message stopped a Python feeder for good | fixed |
| [H102](H102.md) | A backup that lacked only replies restored a cluster that refused new IDs | fixed |
| [B59](B59.md) | One lost object made a backup read 2,000 times its size | fixed |
| [H103](H103.md) | The scrub could fill a store with mirrors | fixed |
| [H107](H107.md) | `upgrade` waits without end if a large value is lost | fixed |
| [H108](H108.md) | One lost object stops every later import under a name | partly fixed |
| [H109](H109.md) | A replica that crashed while it truncated its journal waited for both others | fixed |
| [H110](H110.md) | `purge` never ended if its listing took 8 s | fixed |
| [H111](H111.md) | A full disk kept the segments that it had already emptied | fixed |
| [H104](H104.md) | A stopped worker stayed while the others lost a sixth of their time | fixed |
| [H105](H105.md) | A timer whose writes never fit in the log ends one view after another | fixed |
| [H180](H180.md) | A folder that had crashed under b852ea0f did not open | fixed |
| [H450](H450.md) | A replica that was killed while it started lost its note | fixed |

## Other broken promises

| | bug | state |
|---|---|---|
| [B1](B1.md) | Calls behind aborting ones took over 100 epochs | fixed |
| [B2](B2.md) | Takes from a linked list needed 27 to 45 epochs | partly fixed |
| [B3](B3.md) | A timer was shed for as long as its entity was overloaded | fixed |
| [B4](B4.md) | Timers were a minute late beside slow calls | fixed |
| [B5](B5.md) | A timer waited for up to an hour once calls had used 256 topics | partly fixed |
| [B6](B6.md) | A healthy timer waited for a whole sweep of blocked ones | fixed |
| [B7](B7.md) | One damaged large value made its neighbours unreadable | fixed |
| [B8](B8.md) | Damage outlived the value that it had hit | fixed |
| [B9](B9.md) | A purge left dropped data, and the earlier value of a converted field | fixed |
| [B10](B10.md) | A read of 50 MB always got `retry` | fixed |
| [B11](B11.md) | `scale` never returned if the leaving worker restarted itself | fixed |
| [B12](B12.md) | Commits did not resume in one simulated run with poison | fixed |
| [B13](B13.md) | The checker reported a correct history as out of order | fixed |
| [B14](B14.md) | `Integer` refused a number of over 309 digits | fixed |
| [B15](B15.md) | A flood of a slow function got other functions' calls refused | fixed |
| [B16](B16.md) | An upload that arrived after a purge stayed until the next checkpoint | fixed |
| [B17](B17.md) | A memory limit below 256 MiB was neither kept nor refused | fixed |
| [B18](B18.md) | A signal to the process group of `up` leaves no last checkpoint | fixed |
| [B19](B19.md) | `--dir` of a crashed cluster led to another cluster | fixed |
| [B20](B20.md) | A timer was late while the log did not take its events | partly fixed |
| [B21](B21.md) | A deep value blocked `export` and every upgrade | fixed |
| [B22](B22.md) | Python as teams run it | fixed |
| [B27](B27.md) | Four faults with a Kafka of one's own | fixed |
| [B28](B28.md) | A slow follower made the leader's journal grow without limit | fixed |
| [B29](B29.md) | A damaged replica had no room to rebuild | fixed |
| [B30](B30.md) | A restarted replica loaded its whole journal | fixed |
| [B31](B31.md) | `import` did not wait for a stopped cluster | fixed |
| [B32](B32.md) | Large actions cannot be listed | fixed |
| [B33](B33.md) | A public function turned internal | fixed |
| [B34](B34.md) | `epochwright-types --bigint` typed a list of integers as a number | fixed |
| [B35](B35.md) | `feed` passed over every message if the gateways' address had a stray path | fixed |
| [B36](B36.md) | UTF-16 without a byte order mark did not get 415 | fixed |
| [B37](B37.md) | A burst of slow calls ends over 30 s after the last fault | fixed |
| [B38](B38.md) | A call was interrupted once for each of its guesses | fixed |
| [B40](B40.md) | An interrupted restore to a relative time could not be run again | fixed |
| [B42](B42.md) | A restore refused its own record in the log | fixed |
| [B43](B43.md) | Each upgrade took new ports for its runners | fixed |
| [B44](B44.md) | A purge asked a drained cluster for its erasures without end | fixed |
| [B39](B39.md) | A few seeds of the simulator draw limits that are too small for their load | open |
| [B45](B45.md) | Actions waited behind continuations that emit to a blocked topic | fixed |
| [B46](B46.md) | A method that returns `Result<&str>` no longer compiled | fixed |
| [B47](B47.md) | A slow read that was polled stopped being answered | fixed |
| [B50](B50.md) | Casts of some random numbers and hashes aborted | fixed |
| [B51](B51.md) | A woken worker reported a lost checkpoint | fixed |
| [B49](B49.md) | A loop of calls through `self` was quadratic | fixed |
| [B200](B200.md) | A worker does not count its helpers' memory, or clear them away when it restarts | open |
| [B201](B201.md) | An endless call on a busy entity blocks that entity for several times `--call-time` | open |
| [B54](B54.md) | A correct cache made every call abort | fixed |
| [B55](B55.md) | A backup failed on a store whose writes wait in one queue | fixed |
| [B56](B56.md) | A purge that was paused failed, and called an object lost | fixed |
| [B64](B64.md) | A lost index note still stops upgrades, backups and purges | partly fixed |
| [B190](B190.md) | No user could watch at a gateway with credentials | fixed |
| [B310](B310.md) | A former worker 0 reported a lost checkpoint | fixed |
| [B311](B311.md) | A join that is placed by load leaves the others above their limit | fixed |
| [B400](B400.md) | A simulated backlog took over 30 s to end | open |
| [B470](B470.md) | Lost replies stopped an upgrade, if their object also had a dead value | fixed |
| [V490](V490.md) | A user's repeat got `forbidden` after an upgrade had closed its function | open |

## Shortfalls that the documents admitted

A missing number is an open part of a bug above, or is among [the unexplained stalls](unexplained.md).

| | bug | state |
|---|---|---|
| [K1 to K4](K1.md) | Disks that go back without a trace | partly fixed |
| [K5](K5.md) | The scrub lost its place, and left parity out | partly fixed |
| [K6](K6.md) | Nothing read a follower's older files | fixed |
| [H96](H96.md) | Deferred calls filled the log for good | fixed |
| [H97](H97.md) | A revoked leader of the log kept the lead | fixed |
| [B52](B52.md) | `feed` passed over every message while the cluster lacked its function | fixed |
| [B53](B53.md) | The remedy for two lost disks did not help if they were damaged | fixed |
| [B60](B60.md) | `feed` passed over every message while the cluster lacked a parameter | fixed |
| [B63](B63.md) | `up` waited in vain for the replicas of a crashed folder of fb3f8a36 | fixed |
| [W103](W103.md) | `import` took an ambiguous `1.234` for a Rust `Decimal` | fixed |
| [W112](W112.md) | `import` still ran a renumbered row twice | fixed |
| [W106](W106.md) | `import` ran a row twice after the IDs were numbered again | fixed |
| [W107](W107.md) | The second of two records with one ID could win | fixed |
| [W108](W108.md) | A purge missed the action that an `undo` had started | fixed |
| [W123](W123.md) | A purge missed the action that followed an `undo`'s action | fixed |
| [W131](W131.md) | A purge misses the timer that an `undo` sets | fixed |
| [W124](W124.md) | A negative amount still wrapped beside bits | fixed |
| [W125](W125.md) | A flattened `IndexMap` arrived sorted beside a `HashMap` with its keys | fixed |
| [B61](B61.md) | `as _` on a borrow did not compile in a `#[functions]` block | fixed |
| [B62](B62.md) | Casts of bits that the changelog exempts aborted | fixed |
| [B65](B65.md) | `as _` on a variable that holds a `&mut` did not compile | fixed |
| [B66](B66.md) | More casts of hashes and random numbers aborted | fixed |
| [B67](B67.md) | A flattened `HashMap` with a fixed hasher is taken for an ordered map | open |
| [B69](B69.md) | One of two equal imports halted for a row that never ran | fixed |
| [B73](B73.md) | The audit did not log lost replies after it had stopped the cluster | fixed |
| [B75](B75.md) | A sound upgrade is refused if a pending timer's dict becomes a model that reads all of it | fixed |
| [B70](B70.md) | A store that wrongly denies objects gets a sound upgrade refused | fixed |
| [W132](W132.md) | A negative constant, and an amount behind `map_err`, wrapped in a cast | fixed |
| [W113](W113.md) | Three casts of a plain amount were not checked | fixed |
| [W114](W114.md) | A log that goes on from an older copy gives out its positions again | partly fixed |
| [W134](W134.md) | A clock that jumps just after `confirm-time` is believed | fixed |
| [W117](W117.md) | `import` ran a renumbered row twice if its ID was also its key | fixed |
| [W136](W136.md) | Two imports at once ran a renumbered row twice | fixed |
| [W137](W137.md) | `import` ran an NDJSON row twice that had lost its `id` to another row | fixed |
| [W139](W139.md) | A true repeat got `id_reused` beside a default such as `rate: float = 0` | partly fixed |
| [W146](W146.md) | The Rust client's repeat got `id_reused` if an argument was a `HashSet` | fixed |
| [W150](W150.md) | A copy of a running cluster's folder answers reads from its original | fixed |
| [W151](W151.md) | `purge` succeeded early if a listing was empty | fixed |
| [W143](W143.md) | A result or an event can lack a dataclass's member that has its default | fixed |
| [W144](W144.md) | A `Decimal` in a model was rounded if a client sent it as a number | fixed |
| [W145](W145.md) | One whole `float` turned off the typed client's check of all arguments | fixed |
| [W147](W147.md) | A call committed on another's change to a table's row, if it put the row back | fixed |
| [W148](W148.md) | A missed key of a `defaultdict` hid another call's change to it | fixed |
| [W152](W152.md) | `Money[EUR]` arrived as `Money[USD]` | fixed |
| [W153](W153.md) | The typed Python client gave a reused ID another call's reply | fixed |
| [W155](W155.md) | A model's `Decimal` is still rounded under a member's second name | fixed |
| [W156](W156.md) | W147 remains for a row that is an `OrderedDict` | fixed |
| [B76](B76.md) | Valid calls with many long `Decimal`s in a model got `retry` | fixed |
| [B78](B78.md) | A generic model was refused although its parameters did not disagree | fixed |
| [W157](W157.md) | A true repeat got `id_reused` if it had an `int` for a `float` beside a new member | fixed |
| [B77](B77.md) | A sound upgrade was refused if a validator around a union picks its class | fixed |
| [W158](W158.md) | More upgrades pass that change a union's class or a conversion's member | fixed |
| [W170](W170.md) | An upgrade missed edits of what a conversion uses | partly fixed |
| [W171](W171.md) | A stock in a cached result never runs out | partly fixed |
| [W172](W172.md) | Some changes to global state outlive their call | fixed |
| [W173](W173.md) | A set-up with its flag in a library aborts only once | open |
| [B90](B90.md) | Making an instance of a protocol's subclass always aborted | fixed |
| [B72](B72.md) | A generic model that was made without its parameters was refused | fixed |
| [B71](B71.md) | An application with a union of Pydantic models in a field did not start | fixed |
| [K7](K7.md) | Events that were lost at a topic's start counted as dropped | partly fixed |
| [K8](K8.md) | `feed` did not notice that its topic became compacted | fixed |
| [K9](K9.md) | `import` ran a row again after a spreadsheet had changed it | fixed |
| [K10](K10.md) | `import` left out rows and succeeded | fixed |
| [K11](K11.md) | An aborted call's change to a global stayed | partly fixed |
| [K11 in Rust](K11-rust.md) | An aborted call's change to a static stays | open |
| [K12](K12.md) | An upgrade changed what stored data means | partly fixed |
| [K13](K13.md) | The first upgrade from an older build checks less | partly fixed |
| [K14 and K20 in Rust](K14-rust.md) | A client gets another value | partly fixed |
| [K14](K14-python.md) | Python values that changed on their way | fixed |
| [K15](K15.md) | An integer wrapped through `as`, and was committed | partly fixed |
| [K16](K16-python.md) | What a Python version does not cover | partly fixed |
| [K17](K17.md) | A clock that is under seven days ahead is believed | open |
| [K18](K18.md) | `--accept-replay-through` changes final replies | partly fixed |
| [K19](K19.md) | `too_deep` depended on what had run before | fixed |
| [K20](K20-python.md) | Declarations that Python did not enforce | partly fixed |
| [K21](K21.md) | Files and addresses that do not name their cluster | partly fixed |
| [K22](K22.md) | The bundled Ceph was open, even with credentials | fixed |
| [K23](K23.md) | One token could stall the calls of others, or get them refused | partly fixed |
| [K24](K24.md) | A client's argument can stall others | partly fixed |
| [K25, the log's part](K25-log.md) | A purge succeeded while a stopped replica kept the data | fixed |
| [K25](K25-engine.md) | A purge leaves a dropped type's timers and an action's arguments | fixed |
| [K26](K26.md) | Certificates expired unannounced or leaked for all, and workers trusted damaged bytes | partly fixed |
| [K27](K27.md) | A rebooted replica waits for both others | open |
| [K28](K28.md) | A log that had filled two disks could not trim itself free | fixed |
| [K31](K31.md) | Your own Kafka can stop commits for over 30 s | gone with [Kafka as a log](../one-log.md) |
| [K32](K32.md) | One slow machine of the store stopped commits | fixed |
| [K33](K33.md) | A zone that was cut off link by link took healthy workers with it | partly fixed |
| [K34](K34.md) | Two workers whose uploads hung were never evicted | partly fixed |
| [K40](K40.md) | Input that hangs workers outside a function stops commits | partly fixed |
| [K41](K41.md) | A starved worker notices an endless loop late | partly fixed |
| [K42](K42.md) | Nothing commits while a slow function runs | partly fixed |
| [K43](K43.md) | A late checkpoint makes the next one larger | partly fixed |
| [K44](K44.md) | A burst to many readers on Kafka took gigabytes of a gateway | fixed |
| [K45](K45.md) | One endpoint's wrong denial is believed if no other answers | fixed |
| [K46](K46.md) | A failed sync can ruin a Ceph monitor's database | fixed |
| [K47](K47.md) | A very slow conversion, or a huge note of an index | fixed |
| [K48](K48.md) | A log or store that is flaky for everyone can get a worker evicted | partly fixed |
| [K49](K49.md) | Quick kills start screening | partly fixed |
| [K53](K53.md) | A read whose keys keep changing starves beside heavy writes | partly fixed |
| [K54](K54.md) | The Python client slowed a function's calls behind 20,000 stuck ones | partly fixed |
| [K55](K55.md) | A purge waits while standbys keep being loaded | fixed |
| [K56](K56.md) | Two stalls made a function look slow | partly fixed |
| [K57](K57.md) | Returning workers wait for standbys that are loading | fixed |
| [K58](K58.md) | A move of the log into Kafka can be spoilt | fixed |
| [K60](K60.md) | 17 balances of a sale were never explained | likely explained |
| [K66](K66.md) | A growth by many workers does not finish on starved machines | fixed |
| [K68](K68.md) | A long call that was reported late was not set aside | fixed |
| [K69](K69.md) | A bystander beside a flood had calls shed on a starved machine | fixed |

## Suspicions that had not been confirmed

| | bug | state |
|---|---|---|
| [U1](U1.md) | PUTs carried no checksum | fixed |
| [U2](U2.md) | An unused `force-trust` file vouched for a later rollback | fixed |
| [U3](U3.md) | Six leads from earlier entries of this journal | partly fixed |
| [U4](U4.md) | A successor could not load a large sorted map that its predecessor had held | fixed |
| [U5](U5.md) | A corrupted OSD made `up` give up | not reproduced; related damage is now found |
| [U6](U6.md) | Four leads at the edge, all of them real | fixed |
| [U7](U7.md) | Objects that keys shared, and an infinity that became None | fixed |
| [U8](U8.md) | Long waits after an outage of the store, on a starved machine | not reproduced |
| [U9](U9.md) | Four doubts about the tests | partly fixed |
| [U10](U10.md) | Commits stop for seconds after the store returns | fixed; one slow run is not explained |
| [U11](U11.md) | Nothing committed after a second crash | not reproduced on the log that replaced Kafka |
| [U12](U12.md) | The Python and TypeScript checks could fail without a change | fixed |
| [U13](U13.md) | The payment example's tests failed now and then | fixed |
| [U14](U14.md) | Tests that could pass for a wrong reason | fixed |
| [U15](U15.md) | The tests of a slow store failed if their kill interrupted an upload | fixed |
| [U16](U16.md) | Some of Larkspur's tests assumed that no running worker leaves the view | fixed |
| [U17](U17.md) | Two of Larkspur's tests could be disturbed from outside | fixed |
| [U18](U18.md) | Two tests of long calls failed if evictions left one worker | fixed |
| [U19](U19.md) | A test of stored data relied on an upgrade that had given up | fixed |
| [U20](U20.md) | A command could die of SIGSEGV after it had done its work | fixed |
| [U21](U21.md) | A shed call's refusal could wait until its deadline | fixed |

## What the fixes cost

[The fixes since fb3f8a36](cost-since-fb3f8a36.md) have their own page. This is the cost at commit cd38d0cb. The rules that came after it replaced several of these mechanisms, and their costs are in [recorded outputs](../recorded-outputs.md), [declared shapes](../declared-shapes.md), [declarations](../declarations.md) and [dropped events](../dropped-events.md).

| | cost |
|---|---|
| Formats | Snapshots and backups have format 11, and 10 is still read ([W29](W29.md)). The embedded log is upgraded to format 2 ([L7](L7.md)). Neither can be undone. Earlier cursors expire ([W7](W7.md)). Checkpoints record the shapes of types and the number of machines ([L6](L6.md), [L21](L21.md), [L23](L23.md), [W9](W9.md)). A backup has a receipt ([W22](W22.md)). Some applications get a new version once ([W4](W4.md), [W5](W5.md), [W37](W37.md), [L5](L5.md)). Shapes grow by about 30 bytes for each named part ([L24](L24.md)). An unfinished log of an earlier build may not replay ([L2](L2.md), [L27](L27.md), [W23](W23.md), [H10](H10.md), [H11](H11.md), [H22](H22.md)). |
| Protocol | Its number is 5, so all nodes must be replaced together ([H1](H1.md), [H2](H2.md), [H12](H12.md), [H21](H21.md), [H23](H23.md), [L25](L25.md), [W1](W1.md), [W6](W6.md), [W9](W9.md) and others). Nodes need more rights on Kafka ([L18](L18.md), [W7](W7.md), [W24](W24.md), [H30](H30.md)), and version 3.6 of it ([L18](L18.md)). Workers change three settings for timestamps in an operator's topic ([L18](L18.md)). |
| Speed | After a failover, a move or a restart, the next 10,000 epochs with calls take one more step, which added about 30% to the median latency with a network's delay ([H23](H23.md)). Every write is read back: in one run, two Rust functions took 20% and 60% longer ([L4](L4.md), [L2](L2.md)). So are results and the arguments between functions, which has not been measured ([W23](W23.md)). A Rust value without `PartialEq` is printed twice for each write ([L27](L27.md)). A Python gateway takes about half as many calls of a function whose arguments have checks of their own, and is then three processes ([V10](V10.md)). Python decodes a mutable field twice ([W3](W3.md), [W25](W25.md)), and filling a `functools` cache takes about twice as long ([W16](W16.md)). Late timers can add 2 s to an epoch ([B4](B4.md)), and a long queue 1 s ([B2](B2.md)). Adding partitions to a Kafka topic adds no throughput ([W24](W24.md)). [A whole cluster](costs.md#the-last-fixes) takes about 10% more CPU time. The sale's p99 rose by 20 to 40 ms on a quiet host, and Python's median by 3 ms. |
| Builds | The macros read more source: a build with 70,000 lines in a dependency from a path took 5.0 s instead of 2.2 s ([L24](L24.md), [W5](W5.md)). |
| Memory | A bundled broker keeps up to 2 MB of notes of its appends, whose CPU time was lost in the noise ([L10](L10.md)). |
| The store | Rows and sorted maps are stored twice ([L33](L33.md)). Objects are 4% larger, and their parity takes 1 ms of CPU time for each MB ([H33](H33.md)). The scrub reads up to 8 MB/s, also in an idle cluster ([L8](L8.md)). Every PUT is hashed ([U1](U1.md)). A checkpoint that is over 8 s late can cost one more write of up to 32 MiB from each worker ([H2](H2.md)). The store is listed at each trim, and every 5 s when idle ([L8](L8.md), [B16](B16.md)). A backup reads all its shared files ([U3](U3.md)). A full bundled Ceph can take twice its size on disk ([H34](H34.md)). |
| Availability | While the store is down, calls are refused sooner ([H37](H37.md), [H38](H38.md)). Calls can wait up to 10 s for compaction, and longer in a store that is short of room ([H34](H34.md)). Kafka's leaders are replaced more readily ([H30](H30.md)), and three times for each emptied partition of events ([L18](L18.md)). A new worker needs the store to start ([L7](L7.md)), and calls wait while a lost snapshot is saved again ([L8](L8.md)). After the loss of all workers, commits resume 10 s later if most machines stay away, and an epoch later if any does ([W9](W9.md)). A bundled broker does not start alone, a replica starts 2 to 3 s later, and one that has lost its notes in `/dev/shm` needs both peers ([L10](L10.md), [L13](L13.md)). A healthy but very slow worker can be evicted ([H1](H1.md), [H2](H2.md)). A move that is not ready is never forced ([H7](H7.md)). A call whose worker is killed without a trace is held, and no longer set aside ([W2](W2.md)). A harmless function can get `retry` for 2.5 s after two crashes ([U3](U3.md)). A bundled broker that has lost even its last record waits for both peers ([L10](L10.md)). Readers that are behind on Kafka take turns ([H40](H40.md)), and an old copy of a topic needs an operator ([W28](W28.md)). On Kafka, a new request for events gets 503 while the consumer group's coordinator cannot answer ([W39](W39.md)). |
| Stricter refusals | Values that would not read back abort ([L2](L2.md), [L3](L3.md), [L4](L4.md), [W23](W23.md)), and so do those without `PartialEq` whose `Debug` text would change ([L27](L27.md)). In Python, such an abort can come later in a call than it did ([H53](H53.md)). Calls also abort for a removal of over a million entries ([H10](H10.md)), an entity's timers beyond 1,024,000 ([H22](H22.md)), and a Python function's read of an environment variable ([W5](W5.md)). A memory limit under 256 MiB is refused ([B17](B17.md)). Some harmless upgrades need a conversion or a declaration ([L5](L5.md), [L6](L6.md), [L20](L20.md), [L22](L22.md), [L23](L23.md), [L24](L24.md)), and a purge ends the way back to dropped data ([B9](B9.md)). Some Python applications no longer load ([H18](H18.md), [U7](U7.md)). The TypeScript and Rust clients refuse arguments that JSON would change ([W27](W27.md), [W34](W34.md)). The test kits reject the keys and sizes that a gateway does ([W38](W38.md)). A cursor expires if its event was dropped without a note, even if its reader has missed nothing ([W7](W7.md)). A renewal of certificates needs `ca.pem` ([H51](H51.md)). A token's open streams and unread replies are limited ([V8](V8.md), [V9](V9.md)). Slow clients are cut off ([V1](V1.md), [V5](V5.md)), and an unreadable `tokens.json` refuses every named token ([V2](V2.md)). `follow=false` needs HTTP/1.1 ([W20](W20.md)). |
| Dependencies | `reed-solomon-simd` ([H33](H33.md)), `serde_derive_internals` and `toml_edit` for the macros, and `openssl` with the feature `kafka` ([H30](H30.md)). |
