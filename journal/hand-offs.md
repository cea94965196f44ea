# Single requests and the Java client

## The problem

After [planning ahead](planning-ahead.md), batches made about 50,000 decisions a second, but single requests and the Java client under 30,000, for over twice the CPU.
The event loops took more than half of that CPU. I blamed the hand-offs: a request crosses from a client's loop to a node's loop, and its answer crosses back. **That guess was wrong.**

All figures are from virtual machines of 32 EPYC cores that ran nothing else, under `bench contested`, with five replicas.

## The client sent few batches

The client kept a lane for each home site, so that a dead cell holds up no other. A lane batches only once it has 16 requests in flight.
With 12 sites, and a lane each for submits and completions, 384 of a client's 500 open calls could go as single requests. In `BatchingTest`, 1,200 calls took 1,014 requests.

| option | verdict |
| --- | --- |
| One lane for all sites | Not built. A dead cell's calls would keep every batch, and so every connection, open. |
| A lane for each cell | Not built. The client would have to fetch and follow the topology. |
| Gather for longer in each lane | Not built. A lane gets about 160 calls a second, so a batch of eight would wait 50 ms. |
| **Sites that have just answered share a lane** | Chosen. From 64 open calls, a site shares for 100 ms after each answer from that node. Renewals and queries with `max_wait_s` never share. |

26839828 and its parent ran in turn, three times each, for 5 s after 17 s of traffic. Every run passed the audit.

| `--via client` | before | after |
| --- | --- | --- |
| thousands a second | 38.5, 40.9, 38.7 | 51.9, 48.1, 49.8 |
| µs of the nodes' CPU for each | 452, 426, 458 | 308, 335, 318 |
| of that, the event loops | 225, 215, 227 | 102, 108, 103 |
| median wait, ms | 142, 141, 158 | 119, 126, 122 |
| p99 wait, ms | 257, 219, 222 | 163, 179, 167 |
| cores of the clients | 5.5, 5.9, 5.9 | 4.1, 4.1, 4.0 |

That is 1.29 times the rate for 0.70 of the CPU, and both admitted 95 to 99%. The client now meets the same limit as batches: the leader's thread, which is 93% busy.

The cost comes when a cell dies. The shared batches of the next 100 ms keep their connections until they time out. Results are streamed, so the other cells' calls in them are still answered,
unless a proxy buffers the stream. This was tested against a scripted node, and not measured on a cluster.

## Fewer hand-offs gained almost nothing

Fresh clusters differ by more than these changes could gain. So in d12c65f5 every process switches between variants each half second, by the clock and in a random order, on one warm cluster:

```sh
VARIANTS=0,W,WD,WL,WH,WG,WP testing/benchmarks/rate . \
  'contested --via put --warm-up 18 --seconds 39 --no-audit' 'contested --warm-up 6 --seconds 25 --no-audit'
```

Each cell has three runs. The host was busy during the first. No call failed, but these runs were not audited. Each row after `W` includes `W`.

| variant | single requests: thousands a second | µs for each | batches: thousands a second |
| --- | --- | --- | --- |
| none | 24.4, 30.3, 32.2 | 643, 552, 545 | 48.0, 55.2, 54.1 |
| `W`: wake a thread once for each frame, batch or group of answers (e682f68a) | 24.2, 30.8, 31.8 | 634, 534, 539 | 45.3, 54.8, 53.5 |
| `D`: each busy loop has its own connection to the leader, so nothing changes threads at the called node (a9c825b5) | 24.8, 31.1, 32.6 | 620, 524, 494 | 46.0, 52.7, 51.2 |
| `L`: a busy connection writes once a millisecond | 23.4, 29.7, 33.6 | 641, 552, 492 | 45.9, 53.8, 51.5 |
| `H`: seven planners for five | 23.9, 30.5, 32.9 | 646, 541, 506 | 46.5, 55.8, 55.2 |
| `G`: entries gather four times as long for a commit | 24.5, 30.2, 31.8 | 603, 507, 478 | 42.5, 49.5, 49.0 |
| `P`: probes may go three times as often | 23.4, 30.1, 33.6 | 647, 549, 520 | 49.2, 53.8, 52.6 |

None was kept. `W` and `D` together saved 4 to 9% of a single request's CPU, but batches were 4 to 5% slower. `D` also lets the news that a caller has hung up overtake its request.
`G` saved 5 to 11% on top of `W`, but cost batches 6 to 10% of their rate, and they admitted 93% against 96%.

## What limits each now

- **Single requests: no one thread.** The leader's was 59 to 68% busy, and no event loop over 35%. The loop is closed, with 1,024 queries open, so the rate is set by the 32 ms that a decision and its release take together.
  The event loops still spend about 300 µs on those two requests, against 55 in batches. The driver needs 110 µs just for its own end of them.
  In a profile on four busy cores, system calls were 30% of the loops' time, and no other method over 2%. Where the 32 ms go was not traced.
- **Batches and the Java client: the leader's thread,** at 17 to 20 µs. Two more planners gave 2 to 3%, so it hardly waits for them. Its profile is flat, and nothing in it was changed.
  The followers' busiest Ratis threads come next, at 50 to 66%.
- Forwarding batches whole was not built. It would save part of the event loops' 55 µs, and nothing on the leader's thread.
