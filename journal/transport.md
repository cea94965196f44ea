# Getting requests to leaders, and probes to agents

## The problem

Any node takes any request, but only one replica of one cell can answer it. Leaders also need probes answered by every
site, and carried over every link. The failures that matter close no socket: a cut drops bytes silently, maybe in one
direction only, and a paused process keeps its connections open. TCP takes minutes to notice, and a cell must decide
again within 5 s.

All figures below are from one machine with 32 cores that other work kept at a load average of 50 to 70. Each is a
single run, so they are floors, and close ones cannot be ranked.

## What was chosen

**Length-framed runs of messages over plain TCP or TLS.** A connection's event loop drains its queue into one Smile
document of up to about 64 KiB. Nothing waits to fill a batch: it forms only while the loop is busy. Forwarding over
HTTP or gRPC was not built then ([wire.md](wire.md) measures it). A request and reply suits neither a probe, whose answer comes from a third node, nor a
crossing, which must work while the reverse direction is cut.

**Receipts, not pings.** A receiver counts frames, and says so 50 ms after one arrives. A receipt that is 0.6 s late
makes the connection doubtful, which only widens the search; at 3 s it is closed. So an idle mesh sends nothing. Part of
a frame earns a receipt too, since a ping queued behind a long frame on a slow link would look like death. There is no
greeting to wait for, so a link whose reverse direction is cut still carries crossings.

**Parking, not retrying.** If each request hunted for the leader by itself, an election under load would multiply the
traffic when the cell can least take it. Instead requests are parked, and the node asks the replicas "who leads?" ten
times a second. Only a leader answers, because followers are the last to learn of a death. With no leader for 2 s, 500
requests reach the replicas at most 500 times, which `RoutingTest` holds.

**One agent if it is proven, otherwise all.** Always probing two would double the probes and quadruple the crossings.

Twelve sites, three cells, emulated WAN, two agents a site, 20 queries a second from a client that never retries:

| fault, in the middle of the traffic | answers | median | slowest |
| --- | --- | --- | --- |
| none | 30 admitted | 0.07 s | 0.19 s |
| the agent in use is paused | 60 admitted | 0.07 s | 0.68 s |
| the agent in use is killed | 40 admitted | 0.07 s | 0.12 s |
| `fra>ams` is cut beforehand, and needed | 20 `unreachable` | 1.04 s | 1.07 s |
| `fra>ams` is cut beforehand, `ams>fra` needed | 120 admitted | 0.05 s | 0.16 s |
| the leader is paused | 80 admitted | 0.09 s | 1.50 s |
| the leader is killed | 80 admitted | 0.11 s | 1.99 s |

## Is it fast enough?

The aim for one cell was 30,000 decisions a second by batch, and 10,000 by single requests. `FrontBenchmark` submits
tiny one-site queries through agents, completes each, and checks that every op got a record. So these figures test the
transport and the log, and say little about the planner.

```sh
./mvnw -q -Dquick -DskipTests -pl cli -am package
java -cp 'server/target/test-classes:cli/target/lib/*' dev.tollgate.server.FrontBenchmark 200 64 6 URL...
```

| behind the agents | batches of 200 | single requests | connections |
| --- | --- | --- | --- |
| a leader that answers at once, with the client in the same JVM and 4 event loops | 101,450 | 29,238 | 16, 128 |
| one real cell, no WAN, three agents | 61,100 | 27,950 | 32, 768 |
| one of three real cells, emulated WAN, three agents | 47,333 | 18,584 | 64, 2,048 |
| the same, in its first 6 s | 28,533 | 11,889 | |

In the first row, by batch, Smile took 36% of the samples, writing JSON 21% and reading it 8%. A hand-written codec
could win perhaps a third, at a second definition of every message. The real cell is slower than this ceiling, so it
was left. Each op of a batch is skipped over and then parsed from its own bytes, so that it can fail alone; the extra
pass was 2% of the samples.

## A batch's slowest op

Both forms are kept, and the client picks with `Accept`. Batches of 20 queries of the `day` workload, at `fra`, 260
queries each way:

| answer | median | p99 |
| --- | --- | --- |
| in order, once all are decided | 298 ms | 310 ms |
| one line as each is decided | 86 ms | 304 ms |

## The first query

A node's first query paid for loading classes and building serializers: a median of 71 ms over its later ones, and at
worst 164 ms, across 12 agents. With a few thousand queries, twelve slow ones are much of the slowest 1%. Taking samples
through the formats at start-up brought that to 36 ms and 85 ms.

## A storm of handshakes

A run on 36 one-core machines with TLS collapsed after a site lost power, and did not recover. Clients that timed out
dialled again. The JDK's handshakes filled the one event loop that clients and the mesh shared, so receipts were missed,
and the mesh dialled again too, with more handshakes. I had measured only without TLS, and on many cores.

Five changes went in together, so their shares are unknown: BoringSSL, loops of its own for the mesh, a rate limit on
clients' handshakes, no closing for silence after a local stall, and a growing, random pause between dials. To test them, a
one-replica cell was pinned to one core, 400 callers dialled it again and again for 10 s, and one client sent queries
in turn through an agent:

| | queries admitted | median | slowest | handshakes completed |
| --- | --- | --- | --- | --- |
| before | 2 of 6 | 2.2 s | 3.0 s | 350 |
| after | 304 of 304 | 0.011 s | 0.083 s | 2,063, which is the limit |

The throughput figures above were taken before these changes. Afterwards, on a later build and at a load average of 80
to 90, the WAN case gave 21,500, 27,366 and 26,200 a second by batch, which misses the aim, and 17,825 by single
requests. The client's own CPU time for each decision doubled too, which points at the machine, but the cause was not
isolated. It needs a quiet machine.

## Do the tests catch anything?

Seven faults were planted at once: no client certificate, no check of the host name, a tenant's prefix without its colon,
renewals sharing the queries' room, crossings around their link, no check of the cell, and the first wrong guess below.
Six were caught. The test of the seventh let news be repeated until one arrived; it now requires each to arrive.

## Wrong guesses

- **"No doubt" is not "alive".** News went to the known leader unless its connection was doubtful. But a dead leader is
  dialled again after 0.1 s, and a new connection has given no cause for doubt. Reading the code showed that news that
  came less often than that could keep going to the dead node. It now goes to all replicas unless the leader's connection is proven.
- **Valid JSON can be stored.** `"\ud83d"` in a label parsed and passed validation, and Smile then refused to encode it,
  which would have lost a whole frame or log batch of other people's queries. Such text now gets a 400, and the encoder
  no longer throws on it.
- **YAML aliases work.** By default, the parser gives an alias's own name as its value. It now replays the anchor.
- **A refusal is about the present leader.** After an election, late refusals from the old leader would each have made
  the node forget the new one. A refusal now names its sender.

## Timeouts and certificates, as built

After 0.6 s with no acknowledgement, a node
looks for another leader or agent. After 3 s it closes the connection.

A node whose date is behind still accepts a certificate. When the authority is replaced, a node opens each new `mesh` connection before it closes the old one.
TLS uses BoringSSL, unpacked into Java's temporary folder. If that cannot load, the node falls back to the JDK's, whose handshakes are several times slower.
