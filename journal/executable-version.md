# A Rust application's version is the hash of its executable

## The problem

A recovery may run logged calls again, so it needs the code that ran them first. The version is how workers know that they have it.

Until commit cd38d0cb a macro made the version from the source. Each fix of [W5](bugs/W5.md) taught it more: `Cargo.lock`, features, included files, symbolic links, older editions.
It came to about 1,100 lines with the scan for types, and took a build with 70,000 lines in a dependency from 2.2 to 5.0 s. It was still wrong in both directions:

- It missed the compiler, the profile, `env!`, what a build script writes, and a feature that another crate turns on. Then `upgrade` did nothing, or a replay differed.
- It changed when another member of the workspace turned on an optional dependency.

The first cannot be fixed in a macro, because Cargo does not tell it those things.

## What to hash

Only the first and the last of these were built. The others were rejected on paper.

| option | result |
|---|---|
| Scan the source better. | See above. Its one merit is that two machines which build the same source agree. |
| Have the user name the version. | One forgotten edit runs two programs under one version. |
| Use the linker's build ID. | It costs nothing, but not every linker writes one, a flag can make it random or constant, and it follows the debug information. |
| Hash the whole file. | Sound, but `strip` makes another version, and packaging tools strip without being asked. |
| **Hash the sections that are loaded.** | Chosen. It is 45 lines, on the `elf` and `blake3` crates. |

Two kinds of loaded section had to be left out. The notes hold the build ID, and `strip` renumbers the sections that the dynamic symbols refer to.
`follows_code_and_data_but_not_symbols` strips a copy, and then flips a byte in each of five sections. The hash is of `/proc/self/exe`, so it is right even if a new build has taken the path.
The list of entity types and of dropped names is mixed in, since one executable can make several applications.

The price is that **two builds of one source may be two versions**, so all nodes need a copy of one file, and one CPU architecture. That mistake is safe: the odd worker waits as a spare,
the odd gateway is not ready, and both log what to do. Every release of Epochwright is now also a new version of the application. Shared libraries and whatever the program reads at run time are still outside the hash.

## Keeping the old build

Source can be checked out again, but an executable may never be built again. And the commonest way to work is to kill a cluster, edit, and `cargo run -- up`, which overwrites the only copy.
So `up` and `upgrade` copy the program to `DIR/builds/HASH`, and the nodes run from there. Python's copies moved there too, and its list of programs that may have run last is gone.

| question | answer |
|---|---|
| Copy or hard link? | A copy. `cp` writes into the existing file, which would change a link, and a link cannot cross file systems. It costs the size of the executable, once for each version. |
| Which copy does a recovery need? | `up` starts the new version. A worker that cannot replay an epoch names the version in that epoch's cut. `up` runs that copy until it has drained, and starts the new one again. That is three starts, but only after a crash and an edit. A record of its own had been wrong once, after a crash in the middle of an upgrade. |
| When may a copy go? | Once another version commits calls, unless an `upgrade` command holds its lock. |
| What if DIR is mounted `noexec`? | `up` warns, and the nodes run the user's file, as before. |

This also ends [B18](bugs/B18.md), since a missing last checkpoint now costs only time.

## A cluster that an earlier release left after a crash

Its cuts name a version that no build can have again. Keeping the scanner just to recognize those would have kept all its code. Refusing them would have left stored data that does not open.
So versions now have 40 bits, where the old ones had 64, and any build may replay a cut of the old kind. Each epoch's digest covers its writes, replies and events, so other behaviour stops the worker before it answers or stores anything,
with a message that asks for the code as it was. One old version in 16 million has its top 24 bits clear, and needs a clean stop under the old build.

That makes the digest a stored format. The first change to run into it was [L30](bugs/L30.md)'s.

## An independent check

- **Quick restarts looked like crashes.** Six clean stops and starts in a row gave calls `retry` from the fifth start on. Every short view counted as a sign of bad input, and a recovery with the kept copy adds short views of its own.
  A view that has drained now resets that count. Seven starts, each with a kill and a changed executable, then gave no `retry`. The log can still say that workers keep failing.
- **`up` could exit before a worker that it had adopted.** It waited until no process had a log file open, but a dying process loses its descriptors in `/proc` before its last thread frees its ports. It now waits for the processes themselves.
- **Two replaced tests were weaker.** One no longer covered a new program that cannot be run at all, and one no longer checked that the new copy is kept before its workers start. Both cases are tested again.
  The replacement for B18's script checks the harm itself, and stands.
- **One stall is unexplained.** `a_call_that_crashes_after_thousands_of_reads_is_set_aside` once waited for 120 s. It then passed 25 times in 5 to 9 s at a load near 150, so load alone is not the cause.
  In the failed run, other test runs on the machine could take the same ports. A worker that restarts itself and finds its port taken would stay dead in that test, but no log is left to show that.
