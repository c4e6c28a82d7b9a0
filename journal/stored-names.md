# Upgrades that keep replies and data

## The problem

An outside review found three wrong answers after an upgrade.

1. A committed ID got `bad_request` once its function had a new parameter. The gateway checked the
   arguments before anyone had looked at the ID.
2. Python stored a field only if its encoding differed from what had been read. So assigning the default
   stored nothing, and the next version's default replaced a committed write.
3. A renamed field or type passed `upgrade --check` and started empty. The state holds only hashes of
   names, so nothing could even have said which one was lost.

I reproduced each with a test on the old build. I built only the chosen options, so there are no timings.

## A known ID comes first

| option | why not |
|---|---|
| The gateway makes a lookup before it rejects | A lookup cannot tell a repeat from `id_reused`, and does not wait for a running attempt. |
| Workers check every call's arguments | Every good call pays for a second parse. And a gateway may append one attempt twice: an old worker could reject one copy, and a new one run the other. |
| **The gateway logs the call as `Action::CheckId`, which never runs** | Chosen. |

The worker treats it as a repeat, or answers `NotFound`, and the gateway then gives the rejection that it
kept. A good call's record is the same size as before, since the variant takes the byte that told calls from
lookups. Checks go last in their epoch, to find a first attempt in another shard. One that no worker has read
yet is not found, but the rejection is then still true of the second attempt. The price: a bad call with an
ID is logged, and gets `retry` while the cluster is down.

A call that a gateway let in, and whose function the workers lack, is still aborted and not rejected, for the
reason in the table's second row.

## Defaults

Rust writes every field that was borrowed mutably, so it was right. Python now writes every field that was
assigned. `self.limits["daily"] = 100` on a default that has that item is the same bug, and comparing cannot see
it. Storing every default that was read would turn reads into writes. So a default's lists, dicts and sets are
subclasses that note changes, until the field is first stored. A mutable record cannot be watched that way,
since its equality compares classes. [A later check](outside-review.md) had its class note assignments.

## Names

| option | for | against |
|---|---|---|
| Rewrite the state when a version takes over | Declarations can go afterwards, and dropped data is freed. | A renamed type moves between partitions. The pause and the next checkpoint grow. A drop cannot be taken back. |
| A stored map from names to IDs, as in Apache Iceberg | A rename is declared once. | Every field access looks its ID up, also in applications that rename nothing. |
| **The code alone says where data is, and a stored history checks it** | No cost for each access. Going back undoes nothing. | `stored_as` and conversions stay in the code, and dropped data stays stored. |

The history has every name that may have data, and the last 32 versions. It travels in the cut that announces
a checkpoint, so it always describes that checkpoint. A backup must keep it. It catches three mistakes that the
data alone would not show: a dropped name that is used again, a new field that takes a renamed one's old name,
and a conversion that is left out where both types are integers.

- My first plan was `was = "old"`. In a chain of renames one would write the previous name there, and the
  data is under the first. `stored_as` says that, and never changes.
- A converted value is stored under a new ID, which includes the conversion's name. So no value is converted
  twice, and going back is refused exactly when a value of the new type exists.
- Going back from a version that added a field, and wrote it, is now refused too. That is the same loss, and
  an operator cannot waive it. The old code must be built again with the field `dropped`.
- A renamed optional part of a stored struct was lost in the same way, since both decoders skip unknown parts.
  The check now refuses those. In Rust it cannot see into `flatten` or untagged enums. In Python it skips a
  value that has a dict with records for keys.
