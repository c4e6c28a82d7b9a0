# A cluster on one machine

`up` runs every node as a process, and with `--replicated` also Kafka and Ceph, unpacked into
`.tools/`. Most of our fault tests stand on it, so it has to be right about dull things. All times
below were taken on a 32-core machine that was shared with builds and other clusters.

## Knowing which processes are ours

`up` must stop nodes that someone restarted by hand, and clear away those left by an `up` that was
killed. We thought through three ways and built the last.

- **Recorded pids** miss a node restarted by hand, and may belong to a stranger by the next run.
- **Matching command lines** fails after the exec into Java or Ceph. Worse, a gateway's command names
  no folder, so cleaning up after one cluster could kill another that has since taken its port.
- **Where standard error points.** Every command carries `--log-file DIR/logs/NAME.log`, and
  `/proc/PID/fd/2` shows it, through any exec and in any helper. It needs no records, and a node
  restarted by hand logs to the right place as a side effect. It ties `up` to Linux.

A killed process keeps its ports and locks until its last thread exits, which can be after `/proc`
stops showing its files. So we wait for the threads, and give a busy port three seconds.

Stopping is SIGTERM, SIGCONT, and SIGKILL two seconds later. Every node must survive a kill anyway,
and three Kafka nodes that stop together can wait for each other.

## Ports

Ports are handed out upward from `--port`, passing over those in use. Kafka's controllers and Ceph's
monitors keep their peers' addresses in their own data, so those nine ports are fixed by the first
run, even if a later one has another `--port`. Tests lease 100 ports at a time with a lock file,
because "free now" is also true of a port whose node another test has just killed.

Two `up` commands that started together both found every port free. In five tries, both reported ready three times, on the
same two gateways, and neither did within 5 s twice. Now `up` claims each port with an abstract socket for as long as it runs. A lock
file would depend on the user and on `TMPDIR`, and a UDP socket on the same port would clash with unrelated programs.

**Closing a socket does not free its port while another thread starts a program.** The new process holds a copy of
every descriptor until its exec. Kafka's lender waited for its port by binding and closing, and then bound again. In tests,
where three launchers share a process and start Java, that once failed a whole run of CI. A loop of 5,000 opens beside
a thread that starts programs failed in two runs of six. The lender now keeps the first socket that it gets. A review found
two more of the kind in the embedded log: a lock that was closed but not unlocked when a folder was damaged, which we reproduced, and a
port after `stop`. We had met the cause before, in that same lock, and had fixed only the one place.

To cut links, a test gives nodes their own network namespaces (the hidden `--host`). Separate
loopback addresses would not be enough: Linux sends from 127.0.0.1 whichever of them is dialled, so
a firewall rule could not tell who is speaking. A replicated cluster in 19 namespaces started and
committed.

## A Ceph replica that comes back with the wrong disk

An OSD recreated empty under its old id loses data, so ours returns under a new one. An old copy of
the disk is the same trap in disguise, and has [its own entry](lost-disks.md).

The test for it kills replica 1, writes, freezes replica 2, and brings replicas 0 and 1 back, 0 from
an old copy. Left to Ceph, the first object of those writes came back **404**: the two had agreed that
it never existed. Now the store blocks until replica 2 thaws, and has every object.

Wiping each OSD and its monitor in turn, waiting for it to catch up in between, lost none of 192
objects. A batch of 24 small writes takes about 0.15 s; it took 3.0 to 3.3 s after an OSD and a
monitor were killed together, 0.3 to 1.3 s after an OSD alone, and 3.8 to 4.6 s after a freeze.

**A wrong guess.** The test with the old copy first hung with the thawed OSD thirteen maps behind. We decided that an
OSD whose peers were all replaced never learns that it was declared dead, and made it send beacons
more often. It hung again. The OSD had never been thawed: the harness was waiting for the gateways to
answer, on a store that was rightly blocked. The empty stretch in the OSD's log had said so.

## Smaller things about Ceph

These come from its documentation and defaults; we did not measure the alternatives.

- Gateways that start together on an empty store can each create a zone, so one prepares the store
  and the others wait for a flag in the monitors.
- Deleted objects keep their space for two hours by default, and BlueStore's allocator moves on
  through a sparse file instead of reusing holes. Either could fill the real disk.
- A monitor shuts down when its disk has under 5% free, and an OSD exits after being declared dead
  five times in ten minutes. Fault tests would meet both.

## Times

| | |
|---|---|
| `up`, embedded, 4 workers | 0.6 s |
| `up --replicated --workers 8`, first run, already installed | 11.7 s |
| the same folder again, with a load average near 100 | 18.8 s, nearly all of it Kafka |
| `demo`, unoptimized build, pinned to two cores | 12 s |
