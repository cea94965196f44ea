# The emulated WAN and the local cluster

Waits and faults mean little on bare loopback, where every site is 0.1 ms away and a dead peer sends a reset. The
testbed has to give each link its delay and rate, and cut it silently, with only a JDK and no root. That rules out
network namespaces and `tc`, and leaves a proxy in user space.

All figures here come from a 32-core Xeon that was shared with other work, at load averages from 24 to 157. They are
worse than a quiet machine would give, and small differences between them mean nothing.

## How the proxy knows who calls

A connection on loopback does not say which site it comes from, and Ratis opens its own sockets, so a greeting from the
caller was no option. Each calling site therefore dials an address of its own for each remote port: a gate.

| gates | ports for 12 sites | ports for 100 sites |
| --- | --- | --- |
| a port each | 52, plus one for each gate | 291, plus 7,040 |
| the target's port, at a host in 127/8 that names the calling site | 52 | 291 |

The second keeps a cluster's ports in one short run, so that several fit on a machine. It needs all of 127/8, which
macOS lacks, so the first is kept for that case; its wiring is tested, but it has not run on a Mac. Agents get no gates
to agents that are not their neighbours, since they never call them.

## Timers

The proxy is one Netty event loop. Its own timers wait in the selector, which counts whole milliseconds.

The first comparison showed no clear difference, and nearly led to dropping the separate timer thread. It was a poor
test: every delay in it was a whole number of milliseconds. With delays of 10.25 and 30.25 ms each way, the median
excess of a round trip was:

| timer | whole ms, idle | whole ms, beside bulk | fractional, idle | fractional, beside bulk |
| --- | --- | --- | --- | --- |
| the event loop's | 0.79 ms | 1.73 ms | 2.80 ms | 1.66 ms |
| a thread that parks, and wakes the loop | 0.95 ms | 0.55 ms | 1.00 ms | 0.73 ms |

The thread stays. It costs about a third of the emulator's CPU on an idle 12-site cluster (0.05 of 0.15 cores). The p99
excess was 3 to 14 ms with either timer, which we put down to the busy machine.

## Rates

The obvious model moves bytes hop by hop, and books each link for when they will reach it. Computed at the time of
sending, that books a far link 100 ms ahead, and holds up the traffic that starts beside it. Real events for each hop
would cure that, at one timer a hop. Instead every hop is charged at once, and the bytes leave when the busiest hop has
sent them. Each link still keeps to its rate, with one timer a segment.

Bulk and control traffic have separate lanes, not a priority queue, so nothing in one can delay the other. A connection
stops reading once 20 ms of its route's work is queued, so connections take turns. Twenty of them got 0.993 to
0.994 MB/s of a 1 MB/s lane. One thread carried 150 to 300 MB/s each way.

## Cuts

A proxy cannot drop bytes, since the streams would be corrupt, and closing the sockets would tell the nodes at once what
a real cut hides. So a cut holds the bytes, those already on their way included, and they are sent again by whatever
route comes next. A test echoes 40 MB through 40 random changes of the cuts, and compares every byte. A caller that
gives up during a cut is dropped whole, or its retries would all arrive together at the heal.

`cut A B` first isolated each site by itself. That cannot show a continent that goes on admitting its own queries, so
the named sites now form one island.

Packet loss came later, and has [its own entry](packet-loss.md).

## Starting 22 JVMs on two cores

The CPU that the nodes had used when `up` returned, all with the quick compiler and the serial collector:

| variant | CPU | wall | kept |
| --- | --- | --- | --- |
| at first | 68 s | 38 s | |
| picocli reads only the named subcommand | 57 s | 30 s | yes |
| that, with no bytecode verification | 51 s | 27 s | no: too little to give up a safety check for |
| that, with a class-data archive of 8,700 classes | 42 s | 23 s | no |

We expected the archive to halve the start. It saved 7 s, but took 8.5 s to write, after a training run, and it fits
only one JVM and one build. The first run is the one that a new user sees, and it would have been slower. To try it, pass
`-XX:DumpLoadedClassList` in `TOLLGATE_REPLICA_OPTIONS`, dump with `-Xshare:dump`, and pass `-XX:SharedArchiveFile` in
`TOLLGATE_NODE_OPTIONS`.

The start is not the only cost. At 33 queries a second the nodes used 2.0 cores, spread thinly: the nodes' event loops
0.66, Raft's log senders 0.28, the compiler 0.29 and the emulator 0.25. Idle, they used 0.63. On two shared cores the
demo passed both times, but with a median wait of 250 and 456 ms against 121 ms on all cores, and the crashed site's
replica was not ready again until the traffic had ended.

## Size

- A burst of 5,000 queries through the emulated 12-site cluster was decided in 2.4, 1.9 and 2.0 s, in three runs from cold.
- 100 sites came up in 61 s, at a load average that reached 157. Idle, they used 6 cores, of which the emulator's loop
  took 0.63. At 270 queries a second the median wait was 3 s, and 16% were refused as unreachable, with a clean audit.
  That run cannot tell the emulator's one thread from the overloaded machine. If it is the thread, the next step is a
  loop for each group of connections, with a lock on each lane.

## Leaving nothing behind

A shutdown hook covers Ctrl-C, but not SIGKILL. So the nodes of a demo or a test read a pipe from their parent, and halt
when it closes. A pid alone is no proof of identity, so each process carries the cluster's random ID in its arguments,
and is signalled only if that matches.

## Accuracy

`./mvnw test -Dquick -pl testing/testbed -am -Dtest=EmulatorBenchmark` measures it. On 32 busy Xeon cores:

| measure | result |
| --- | --- |
| a round trip's excess over its `rtt_ms` | p50 0.95 ms, p99 6.2 ms |
| the same, while 20 connections fill the link's bulk lane | p50 0.55 ms, p99 5.2 ms |
| those connections' rate, with a limit of 1 MB/s | 0.994 MB/s |
| 5,000 writes of 1 KB, there and back over a 20 ms route | 40 ms; 115 ms the first time |
| the most that its one thread carries | 290 MB/s each way |

100 sites are about its limit: their 131 processes take 26 GB, and the emulator holds 18,000 open files, so check
`ulimit -Hn`. For rates at that size, use `--wan off` or real machines.

The JVM options that `up` picks: with fewer than 8 cores, nodes use the quick compiler and the serial collector. With more, they use the full JIT, and
replicas use G1. Their young generations share a tenth of the memory, up to 4 GB each, unless you give a heap size or that
leaves each under 256 MB. Linux's huge pages are used where they must be asked for. Workers always use the first. All inline less than the default, which shortens the warm-up, and skip the bytecode verifier, which shortens the start.
