# Listing the state without loading the workers

## The problem

State could be read only by key, through a function. A team needs all entities of a type for reports and migrations, from one consistent moment, and a sale must not notice.

## The options

We weighed these on paper, and built the last.

| option | why not |
|---|---|
| A scan as a transaction, or as a read on the workers | A consistent scan either stops epochs or keeps old versions. It would also pull every large value through the workers' caches. |
| Workers write the export with a checkpoint | They would encode JSON on the machines that run the sale, and a failover would have to restart it. |
| **The command reads one checkpoint from the store** | Chosen (292e062). A checkpoint is already a consistent state with a position. |

That leaves two needs. The checkpoint must cover every call that has been answered, and it must stay while it is read. A [lease](deletion.md#the-purge-0806abe) in the control log does both, and backups use the same code.

Stored values are not JSON, and a field that was never assigned is not stored at all. So the command is part of the application's binary, and decodes each entity as a call would, with its defaults and conversions.
If another version wrote the checkpoint, the command refuses. At first it ran the check that an upgrade runs, but [that missed defaults](bugs/W450.md).

Keys are sorted within a segment, and begin with their type. So the segments' indexes skip every block that cannot hold the type or the prefix.

## The console

A page reads the newest checkpoint, and pins nothing, since a page takes less time than a checkpoint stays. Pages go partition by partition. Listing in order of key would have to read from all 1,024 partitions for every page.
Large values are read in a second round, and only for the entities on the page. The gateway does the reading, one page at a time, so it needs the store's address. Without that it works as before.

## Numbers

One million wallets with 160-byte profiles and 20,000 with 30 KB, in a folder, on a machine with a load of 45 to 115 on 32 cores:

| | time | most memory |
|---|---|---|
| all wallets, 815 MB of JSON, on every core | 1.9 s | 4.1 GB |
| the same on twelve threads | 1.2 s | 0.6 GB |
| the million small ones, by prefix | 0.5 s | |
| a type with no entities | 0.2 s | |
| a page of the console | 0.01 to 0.09 s | |

Each is one run, and the machine's load differed between the first two. DuckDB 2.0 and pandas 3.1 read the file as it was, and gave the right count and sum.

With exports of 500,000 wallets or more running all the time, a sale of 50,000 calls a second had a p99 of 15.1 and 12.9 ms, against 14.2 and 13.1 ms without.
These were alternating runs of 12 s on the same busy machine.

We first bounded only the stored bytes in flight, and let the command use every core. It then took five times the memory of its output. The command may well run beside workers, so it now has twelve threads.
