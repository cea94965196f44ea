# From the client's socket to the leader's inbox, and back

## The problem

At 00a83f6 the agents' event loops spent about 50 µs on a decision and its release, and the leader's about 22, of 188 for the
whole cell. The aim was a third of that.

A query of `day` is 390 bytes of JSON, and its record 550, written twice. With everything in the cache, Jackson needs 1.0 µs just to
find a query's tokens. Packing or unpacking a query or a record should take 0.3 µs, writing a record 0.4, the bookkeeping of an op 0.5, and copying
3 KB through the kernel 1. So I reckoned the floor at 6 µs for the called node and 3 for the leader.

## How it was measured

`FrontBenchmark` puts real nodes in front of a leader that admits everything, and reads each thread's CPU time:

```sh
bin/tollgate workload day --minutes 10 --out day && ./mvnw -q -Dquick -DskipTests -pl runtime/server -am package
java -XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000 -XX:FreqInlineSize=150 -XX:+UseSerialGC -Xms600m -XX:ActiveProcessorCount=2 \
  -cp "runtime/server/target/test-classes:tools/cli/target/lib/*:$(ls ~/.m2/repository/io/netty/netty-pkitesting/*/*.jar)" \
  dev.tollgate.server.FrontBenchmark day/trace.jsonl agent plain 500 4 16
```

The machine was a 32-core EPYC that other work kept at a load average of 50 to 250. The same code took from 11 to 22 µs within an hour,
so only rows that ran in turn compare.

## What each change gains

Each row takes one change out of the finished code. The figures are microseconds for a decision and its release, the lower of the last two spells, in each of two rounds.

| build | the agent's loops | the leader's loops |
| --- | --- | --- |
| before (d6ff2033) | 32.5, 32.7 | 10.6, 10.4 |
| now | 15.6, 15.2 | 6.1, 5.8 |
| without packed messages | 21.0, 22.7 | 10.0, 10.5 |
| without `RecordJson` | 21.5, 21.0 | 6.6, 6.3 |
| without reading a batch in one pass | 18.3, 19.2 | 6.1, 6.4 |
| without a connection for each busy loop | 17.4, 17.9 | 6.2, 6.2 |
| without keeping the metrics' series at hand | 16.9, 16.9 | 6.5, 6.2 |
| without gathering wake-ups | 16.6, 16.5 | 6.6, 6.4 |

The last three gains are near the noise. That is 0.47 and 0.57 of before, so **the aim of a third was missed**. In a whole cell under `bench contested`, the
agents' loops fell from 63 µs to 21 and the leader's from 29 to 12, but those two runs were a quarter of an hour apart, and the second was twice as fast, which
spreads the probes' fixed cost.

- **Packed messages.** Smile wrote five nested objects with type names for each reply. Requests about an ID, their usual answers, and probes now have
  layouts, from feature level 2. At first a reply was packed only if its question had been, but a probe's echo comes from a third node, so the level decides for all.
  An agent of the last release that is started after the level has risen therefore cannot read its probes, where before it was only unready.
- **`RecordJson`** is a second way to write a record, which I had wanted to avoid. Jackson with one generator for the whole batch gained only 13%.
  A property test holds the two to the same bytes.
- **One pass.** A batch was cut into entries, and each parsed alone so that it could fail alone: 4.3 µs a query, against 2.8. Now it is parsed whole, and cut up only if that fails.
  So there is still one parser, and the errors are the same.
- **A batch stays a batch without a message for batches.** A thread that is given one item wakes, catches up and sleeps again. `WakeUp.gathering` puts wake-ups off to the end of
  a batch, a frame or an applied log entry. Each op keeps its own call, so retries, limits and errors did not change. There never was a timer for each op.
- **The leader's own clients** had their limits, metrics and results handled on the leader's thread. A `Mailbox` now takes the reply to the loop that asked. That
  thread's share fell from 2.3 µs to 1.1, which includes the benchmark's own work.
- **A connection for each busy loop.** All of a node's traffic crossed to one loop, and met one loop at the leader, which at 6 µs is full at 170,000 a second. From 1,000
  calls a second each loop for clients dials its own. Lighter traffic and elections use the shared connection as before.

## The collector was the largest cost of one busy agent

With 8,000 queries open at one agent of a local cluster, its loops took 21 µs and its collector 17, in pauses that stopped both. The serial collector
kept a young generation of 32 MB, and copied every open request.

| collector | µs for each decision | a quiet agent's memory |
| --- | --- | --- |
| serial | 16.6 | not measured |
| serial, with 256 MB young | 2.4 | 210 MB, and it would fill the rest in time |
| parallel, which may grow to 384 MB young (chosen) | 0.9 | 148 MB |

The container image uses G1, which grows by itself.

## Other kinds of traffic

| traffic | before | now | what is left |
| --- | --- | --- | --- |
| single requests, at the agent and the leader | 111 to 118, and 24 | 85 to 88, and 18 | Over half is system calls, above all the write that wakes the client. |
| batches with TLS and a tenant's token | 27 and 8.3 | 15 and 5.7 | TLS is under a tenth of the profile, and giving a query its tenant 4%. |
| batches at the leader itself | 17.5 | 13 to 14 | Placements that other threads made are not in the cache. |
| the Java client's thread, for `reserve` and `complete` | 21 to 22 | 17 | A quarter is reading records. One client's thread is full at about 60,000 a second. |

The client sent its first 16 calls of a burst as requests of their own. Calls that are already queued for its loop now share a batch, and nothing waits for that.

With limits, budgets and guarantees for every tenant, a profile of a whole cell showed no step that is theirs above 3% of the leader's thread. The machine was too busy to give a rate.

## What did not work, or was not built

- **Single requests first seemed to have gained 2.5 times.** The old code had run for 16 s and the new for 20, at different loads. In turn, for 32 s each, it is 1.3 times.
- **Netty's native epoll** gave 72 to 80 µs for single requests, against 77 to 81.
- **I expected much from keeping a query on one thread.** Packing it takes 2.5 µs either way, several times my estimate, and mostly at the first touch of each object.
  Parsing a batch allocates 2 MB, so its first queries have probably left the cache before they are sent. They cannot go sooner, since a batch with broken JSON must run nothing.
- **A release's reply without its placement** would save about 3 µs by the profile. The called node would have to keep every live decision, which its collector would copy. It was not built.
- **A parser of our own** might save 2 to 3 µs, at the price of every error message a second time. It was not built.
- **Probes** are paced to 10,000 echoes a second, which cost the agents about 0.4 cores in all, mostly in system calls. That does not grow with the rate.
