# A cheaper commit

## The problem

[On real machines](where-the-time-goes.md), Raft and applying were the estate's largest cost, and much of it was for each commit and not for each decision. Commits also set the wait on a LAN.

`CommitBenchmark` runs five replicas in one process, and commits one small entry at a time. It reads each thread's CPU and its runs, which are wake-ups and preemptions, from `/proc`.
Its `floor` does only what a commit needs: four messages, five synced writes and four replies.

```sh
./mvnw -q -Dquick -DskipTests -pl tools/cli -am package
java -cp "runtime/replica/target/test-classes:testing/ports/target/classes:tools/cli/target/lib/*:$ASSERTJ_JAR" dev.tollgate.replica.CommitBenchmark "$(mktemp -d)" 4000 1000 1000
```

One commit ran threads 116 times, against the floor's 18. Ratis's source shows why:

| where | runs | cause |
| --- | --- | --- |
| gRPC's loops and executors | 35 | Only a channel's loop may write to it, and each message that is read goes on to an executor. |
| the four appenders, the leader's event thread, the log's writers and the appliers | 50 | Each new entry, each commit and each reply that shows a new commit index wakes all four appenders, mostly for nothing. Each acknowledgement wakes the event thread. |
| the followers' reply pool | 6 | The log's writer hands each reply to it. |
| Ratis's timers | 5 | Each request sets a timeout, which fires 3 s later whether or not it was answered. |
| the rest | 20 | The caller, the leader's thread, the proposer, the history and the periodic checks. |

There were no commit-index entries, watch requests or extra heartbeats to remove. The first were already off, and Ratis sends no heartbeat while replies keep coming. Each replica syncs once, into a preallocated file.

## The options

On an otherwise idle virtual machine of 32 EPYC cores, three runs each. CPU is that of all five replicas, without the compilers.

| | CPU, ms | runs | median wait, ms | p99, ms |
| --- | --- | --- | --- | --- |
| the floor | 0.60, 0.59, 0.61 | 18 | 0.47, 0.46, 0.46 | 0.7, 0.7, 0.7 |
| Ratis alone, with no ledger, on gRPC | 3.7, 3.8, 3.8 | 97 | 1.33, 1.31, 1.43 | 2.1, 2.0, 2.0 |
| Ratis alone, on its Netty transport | 2.7, 3.0, 2.7 | 79 | 1.08, 1.23, 1.11 | 1.6, 1.7, 1.6 |
| Tollgate before | 5.6, 5.5, 5.4 | 116 | 1.90, 1.87, 1.85 | 3.1, 3.1, 3.6 |
| **Tollgate after** | **3.0, 2.6, 3.3** | **57** | **1.28, 1.11, 1.44** | 4.3, 3.2, 3.0 |
| after, with the two slowest followers fed every 10 ms | 2.5, 2.7, 3.9 | 47 | 1.27, 1.18, 1.63 | 4.3, 4.1, 5.5 |

- **Ratis's Netty transport lost.** It saves 18 runs and 1 ms, where ours saves 59 and 2.5. It also has no TLS, needs a second port beside 0.5.0's gRPC, and sends a follower nothing until its last request is answered.
  The commit is "Time Ratis's Netty transport against its gRPC".
- **Feeding the slowest followers less often lost.** It saves ten runs, but no CPU that these runs can show, and the p99 is worse. A commit then waits for two given followers, and not for the first two of four,
  which would cost most where hosts steal time. The commit is "Send to the two slowest followers only every few milliseconds".
- **Our own appender and connection won.**

`bench lan --warm-up 15 --seconds 8 --seed 77` on the same machine, in turn, all valid. The nodes were still compiling, and kept about 19 cores busy.

| | before | after |
| --- | --- | --- |
| median wait, ms | 22.9, 14.8, 22.0 | 11.7, 8.2, 16.8 |
| p99, ms | 72, 51, 58 | 49, 25, 53 |

## The design

- **`Appender` replaces Ratis's.** While a follower keeps up, the proposer's thread writes the entry to that follower's socket itself. The appender's thread does only heartbeats, catching up and retries. Ratis still builds each request.
- **A `Wire` can be written by any thread, and never blocks it.** So the follower's log writer sends the reply straight after its sync. Netty would wake a loop for each of the eight messages.
- **Wires share the Raft port.** `SharedPort` reads each connection's first byte, and gives all but wires to gRPC.
- **The follower says that it takes wires,** in a field of its gRPC replies that 0.5.0 neither sets nor reads. Every term starts on gRPC, and any fault of a wire leads back there. Votes, polls and checkpoints never leave it.
- **The thread that reads an acknowledgement counts it,** with Ratis's own code and lock, unless the voters or the leader are changing.

The safety rules did not move: a wire's requests pass the same `InboundFilter` and `AppendGate`. One rule had been implicit. Entries shared the polls' connection, so they reached the process that the polls had identified.
A wire is another connection, so the follower begins it by naming its process, and gets entries only while the polls reach that one.

Ratis's `AwaitForSignal` forgets a signal that comes just before the wait. The applying thread would then sleep for 100 ms on a committed entry, unless another came. I found that in the source, and did not see it happen. `Wakeup` replaces it.

## Each change by itself

Each row is the finished code with one change switched off, three times in turn, on four cores of a busy machine. Its speed drifted by half during the third round, so **only the runs, and the wires' gain, are firm.**

| switched off | runs | CPU, ms | median wait, ms |
| --- | --- | --- | --- |
| nothing | 55, 55, 57 | 3.4, 3.2, 4.3 | 1.7, 1.5, 2.1 |
| wires, which leaves our appender on gRPC | 85, 85, 89 | 4.9, 4.6, 6.6 | 2.3, 2.0, 3.3 |
| sending from the proposer's thread | 59, 60, 60 | 3.6, 3.8, 4.2 | 1.7, 1.8, 2.1 |
| counting on the reader's thread | 58, 59, 59 | 3.7, 4.9, 4.1 | 1.8, 2.4, 2.1 |
| replying from the log's writer | 60, 60, 58 | 4.0, 3.9, 2.7 | 1.9, 2.0, 1.3 |
| listing the log's folder once a second, and not before each sync | 55, 57, 53 | 3.3, 4.3, 2.3 | 1.6, 2.2, 1.0 |
| dropping Ratis's histograms | 56, 57, 54 | 3.8, 4.2, 2.7 | 1.9, 2.1, 1.3 |

So the appender and the wires each took away about 30 runs. The last two changes rest on a profile alone, where the listing was 11% of the log writers' samples, and their timers 6%.

On 56 real machines with TLS, at 4,000 decisions a second in a cell, committing then took 5 to 8 ms, against 14 to 22 before. That is one run, of a build with other changes too, and with no delay between zones.

## Wrong guesses

- **That commit-index entries, heartbeats or preallocation were the waste.** None was. It was threads that woke to find nothing to do, or only to pass a message on.
- **That the p99 of one commit would fall with its median.** It did not: 3.0 to 4.3 ms, against 3.1 to 3.6. I did not trace why. Bare Ratis has 2.0, so the replica's periodic work is my suspect.

## What stands in the way

**A commit still takes five times the floor's CPU, and 2.8 times its wait. The LAN's median is 8 to 17 ms, where the target is 3.**

1. **Ratis's threads.** An entry still passes the proposer, the follower's reader, its log writer, the leader's reader and the applier, where the floor has two threads. Ratis owns the writer and the applier, so removing those hand-offs means replacing its log.
2. **Five syncs.** `fdatasync` was 45% of the log writers' samples, and they were the largest group of threads.
3. **What is not the commit.** The benchmark's 3 ms include the caller, the leader's thread, the history and the periodic checks, which were about a quarter of it. The check of the log for damage reads the open segment again each second.
4. **The rest of a LAN's wait.** A warm commit is 1.3 ms of it. The rest was not split in these runs, and includes probes, forwarding, and code that is not yet compiled.
5. **Large entries.** The proposer writes each to four sockets in turn, after encoding it. On real machines that was 38% of its 124 ms a second. Past about 100,000 decisions a second, by estimate, the appenders should share that work.
