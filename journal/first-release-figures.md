# Measurements of the first release

These are the manual's pages on speed, scale and etcd as they stood at bf2e603, with three replicas in a cell and the old prices. The
1,000-machine run and the comparison with etcd have not been repeated since.

## Performance

This page covers one machine. See scaling for many, comparison for a design on etcd, and
placement for the planner alone.

### Method

`tollgate bench ROW...` starts a fresh cluster, or drives a running one with `--dir` or `--url`. It sends uneven traffic
from a fresh seed through the Java client, a client for each site, and renews and completes every admission. Waits run
from when a query was due. Its last line ends in `valid` if the audit passed, no call failed, no lease was lost and, except
in a backlog, at least 80% were admitted. Every run below passed these checks.

| row | what it does |
| --- | --- |
| `wan` | The shape `day` at 33 a second, three cells, over the emulated WAN. |
| `lan` | 1,000 a second. This row and those below have no WAN, and use queries of about 2 s that offer 90% of the cores. |
| `batch`, `single` | One cell, offered 30,000 a second in batches, or 10,000 as single requests. |
| `peak` | One cell, offered 80,000 a second with at most 4,000 undecided. Queries past that are skipped, so the estate is less full. |
| `overload` | One cell, offered 100,000 a second. A 429 is not retried. |
| `backlog` | 5,000 queries of `day` at once, on three cells. They do not all fit: 34 to 41% get in. |
| `history` | `peak`, after 30 million decisions are written straight to the store. It needs 10 GB and some minutes. The audit covers the new ones. |
| `quality` | 100 sites at 5,000 a second, and a one-cell replay of the same trace. With `--cells 3`, it fits 32 cores. |
| `interface` | Times the calls that decide nothing, start-up, and refilling an empty replica. |

`--rate`, `--seconds`, `--warm-up`, `--cells`, `--wan` and the other options change a row. `--report FILE` adds figures for
each second. Several processes share one load with the same `--seed` and `--start-at`, and a `--share I/N` each. Each audits
its own cells, so loans between shares are not compared.

### On an otherwise idle machine

A virtual machine with 32 AMD EPYC cores and JDK 17 ran the cluster and the driver. The host had other tenants, and the
same code was up to 1.5 times as fast on one host as on another. The comparison has the figures of `peak`,
and the journal their ratio to an early version.

| command after `bench` | each run |
| --- | --- |
| `lan --warm-up 20 --seconds 20`, three cells | p50 5.4, 5.6 and 5.8 ms; p99 11.2, 11.3 and 11.6 ms |
| `batch --warm-up 5 --seconds 6`, on a warm cluster | kept up with 30,000; p50 52, 26 and 16 ms; p99 263, 221 and 89 ms |
| `single --warm-up 5 --seconds 5`, on a warm cluster | kept up with 10,000; p99 19, 22 and 15 ms |
| `backlog --warm-up 10` | all decided in 0.32, 0.28 and 0.28 s |
| `quality --cells 3` | refused 3.03 and 3.18%, where the replay refused 2.86 and 2.91%; p50 173 and 135 ms |

`batch`, `single` and `backlog` are from the commit ebadd38, and the first `quality` run from a trial build that paced
probes differently. In the first three rows over 99% were admitted, so few
plans were contested.

`quality` with its default of ten cells is too much for one machine, since 130 JVMs fill the cores. It has run on 101.

### On a busy machine

These ran on 32 cores that other work kept at a load average of 30 to 115, unless another is given. Each figure is one run.

| command after `bench` | result |
| --- | --- |
| `wan` | about 130 ms at the median and 355 ms at p99; the comparison lists the runs |
| `backlog --wan on --warm-up 15` | all decided in 1.2 s |
| `backlog --warm-up 0`, just after the start | 0.55 to 0.62 s in five runs, at a load of 22 to 38 |
| `history --rate 30000 --warm-up 18 --seconds 8`, beside `peak` with the same options | 100% and 97% of the fresh rate, which was only 11,800 and 9,000 a second |
| the same, after the traffic | 50 and 40 MB of live heap; 311 bytes for each decision with its release |

With those 30 million decisions, all three replicas were back from a kill in 4.1, 4.6 and 4.4 s, on an idle machine of 8 cores.

| `interface` | 3 cells, 153,000 events | 1 cell, 1.2 million events | 120 sites, 3 cells, 114,000 events |
| --- | --- | --- | --- |
| start-up | 11.4 s | 6.1 s | 22.7 s |
| `quote`, median | 1.1 ms | 0.6 ms | 2.0 ms |
| `capacity`, median | 4.7 ms | 3.9 ms | 19 ms |
| events read each second | 95,000 | 103,000 | 100,000 |
| events audited each second | 60,000 | 54,000 | 83,000 |
| queries replayed each second | 18,000 | 28,000 | 4,900 |
| an empty replica starts and catches up | 3.2 s | 4.1 s | 3.3 s |

The second column is `interface --cells 1 --rate 20000 --window 4000 --batching always --warm-up 5 --seconds 35`. The third
is `interface --sites 120 --cells 3 --rate 1000 --seconds 20`, on the idle machine.

For one query's records, applying takes 1.1 ± 0.2 µs, encoding 2.1 ± 1.2 and decoding 2.7 ± 0.8, by
`benchmarks/run jmh LedgerBenchmark -f 1 -wi 3 -w 1 -i 5 -r 1` on the idle machine.

### Overload

New queries get 429 in these cases. Renewals and endings have their own queues.

| where | when |
| --- | --- |
| any node | For over a second, it has had more queries open at a cell than the cell answered in the last second, and at least 200. While even the quickest answers take 250 ms more than twice their usual time, the allowance shrinks to that wait's worth, and applies after 0.4 s. Queries with `max_wait_s` do not count. |
| the leader | Queries have waited 750 ms to be planned. |
| the leader | It would reject a query as `unreachable`, but in the last 2 s it was held up, or a query had waited 250 ms to be planned. What stays silent for about 2 s while other sites answer is `unreachable` all the same. |

The driver cannot offer three times a cell's full rate from the same machine. So `benchmarks/overload` holds each replica to
one core and calls only the agents. It runs `peak`, and then offers 60,000 a second for 20 s. The aim is 90% of the peak. These are
all its runs on the idle machine, at bdd4da4. None lost a lease or rejected a query as `unreachable`.

| run | `peak`, a second | `overload`, a second | a decision's p50 and p99 | a 429's p50 and p99 | the cores waited for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 15,474 | 16,306, or 105% | 0.76 and 2.4 s | 4 and 191 ms | 2 s |
| 2 | 16,246 | 15,904, or 98% | 0.83 and 2.5 s | 4 and 109 ms | 11 s |
| 3 | 9,390 | 10,225, or 109% | 0.86 and 2.4 s | 6 and 1,703 ms | 185 s |
| 4, with hiccups | 16,540 | 7,217, or **44%** | 0.94 and 3.3 s | 20 and 1,582 ms | 181 s |
| 5, with hiccups | 13,145 | 13,794, or 105% | 0.65 and 2.0 s | 4 and 189 ms | 1 s |
| 6, with hiccups | 14,453 | 10,890, or **75%** | 0.82 and 2.5 s | 5 and 151 ms | 14 s |

`HICCUPS=1` pauses an agent for 0.7 s and the leader for 0.8 s. Runs 4 and 6 were slow before their first pause, so they do not tell
the pauses' cost from the host's. On 15 faster cores of a busy machine, where 60,000 is only about twice the peak, three runs gave 116, **84** and **88%**,
with p99s of 1.2 to 2.1 s, and again no lost lease or `unreachable`.

### Sizing

| resource | rule |
| --- | --- |
| cells | Plan for 20,000 decisions a second in each at 12 sites. A leader with 8 cores plans a queue of small queries on four threads, and all else on one. A plan takes about four times as long at 100 sites. |
| replica | About 3 cores at 30,000 a second, and twice that to leave room for collections and a failover. |
| agent | About one core for each 10,000 decisions a second that enter through it in batches. |
| disk | About 27 GB a day on each replica for each 1,000 decisions a second, kept for ever. |
| heap | It grows with live leases, not with the history. A leader used about 1 GB at 30,000 a second. At such rates, fix the young generation, as with `-Xms6g -Xmn4g`, or G1 pauses often and grows the heap to many times that. |
| warm-up | A fresh process needs 10 to 20 s of traffic to reach its speed. Use the JVM options in `deploy/tollgate@.service`. |

## Scaling

These figures come from virtual machines, with 4 GiB of memory a core. Their speeds vary by up to 2 times, and their
traffic goes through tunnels that use their own cores. Each figure is from one run.

Every run counts durable decisions through `/v1/batch` over TLS, with releases, renewals and proof of life. Waits are
timed from when a query was due. Unless a section says otherwise, each cell has a load process on a machine of its own, which audits its own requests and
that cell's whole history. All those audits passed. They do not compare the two sides of a loan between cells, and they
do not test the fourth promise: the fault tests do both, on a small estate.

### 100 sites on 1,000 machines

The estate has 20 cells of five sites. It ran on 60 replicas and 20 load machines of 4 cores, and 200 agents and 720
workers of 1 core. The workers reported their health, and ran no queries. The machines stood in three zones with round
trips of 80, 140 and 150 ms between them, and no added delay inside a zone. The shape is `day`, at commit d2f9a62, and the
busiest cell got three times the traffic of the quietest.

| over 5 minutes, after 60 s of warm-up | measured | aim |
| --- | --- | --- |
| decisions a second, of 51,000 offered | 50,989 | 50,000 |
| p99 wait of the worst cell in its worst second | 782 ms | under 1 s |
| live reservations | 1.44 to 1.82 million | 1 million |

Then all ten machines of one site were destroyed, among them the leader of the busiest cell.

| after the loss | measured | aim |
| --- | --- | --- |
| the estate's least second | 46,096 decisions, or 90.4% | 90% within 10 s |
| the estate is back at its full rate after | 9 s | |

Over the timed 345 s, the loss included, 98.3% of the queries were admitted, and the other 19 cells had a p99 of 295 to
350 ms. That cell's p99 was 8.6 s, and its longest wait 23 s. All 20.7 million queries of the run got a decision, and no
lease was lost. Failover has become quicker since that commit, and is measured below on fewer machines.

### A busy cell loses its leader's site

The same 100 sites, 20 cells and three zones ran on 261 machines, with no workers, at commit 6d7e905. Only one cell had
traffic: 3,700 queries a second, with 98,000 live reservations. Its replicas had 4 cores, and every other node one. The
site of its leader was cut off. These are two runs of the `bench batch` command below, with
`--share 7/20 --seed 5 --warm-up 20 --seconds 60`.

| after the loss | measured | aim |
| --- | --- | --- |
| the cell decides again within | 3 s, in both | 5 s |
| its longest wait | 3.8 and 3.7 s | |
| its waits are as before after | 6 s, in both | |

No lease was lost. In both runs, about 23 s after the loss, p99 rose to 2 s for two or three seconds. The cause is
not known.

### Quality under speed

`bench quality --dir kit` sent 5,000 queries a second to 100 sites in ten cells, at commit 329cdf7. Each site had one machine, of three cores
if it held a replica and otherwise of one. A single load process of eight cores audited all the cells, and so the loans too. The aim is to refuse within
0.5 points of a one-cell `replay` of the same trace.

| added round trip between any two machines | refused | the replay refused | wait p50 and p99 |
| --- | --- | --- | --- |
| none | 1.46% | 1.89% | 14 and 53 ms |
| 50 ms | 2.02% | 1.91% | 260 and 339 ms |

The queries run for about 2 s, so the time for which room is held before and after them counts. The replay waits for a modelled WAN, which makes the second row the fairer one.

### From 3 to 24 cells

The estate is the same 48 sites each time, with a 1-core machine for each site's agent and no added delay. A cell has
three 4-core machines, and its clients call its two followers. The shape is `blink`, timed for 20 s after 35 s of
warm-up, at commit 26efc36.

| cells | machines | decisions a second | times the row above | p99, worst cell | admitted |
| --- | --- | --- | --- | --- | --- |
| 3 | 60 | 52,200 | | 429 ms | 96.8% |
| 6 | 72 | 102,100 | 1.95 | 397 ms | 93.2% |
| 12 | 96 | 190,800 | 1.87 | 516 ms | 97.9% |
| 24 | 144 | 361,100 | 1.89 | 603 ms | 92.8% |

This is a peak rate: the cells are offered 28,000 queries a second each on average, and a load process skips queries
while 4,000 are undecided. So the waits are those of a full window, and the cells end up about equally busy. The data
that the queries read stays uneven. The quietest region is offered only 14,000 a second for each cell.

### What grows

Each figure is the median over the machines of that role, in a 4 s sample under load. It counts the whole machine.
The last column is the run on 1,000 machines. In the others, a replica's machine may also hold its site's second agent.

| | 3 cells, 48 sites | 6, 48 | 12, 48 | 24, 48 | 20, 100 |
| --- | --- | --- | --- | --- | --- |
| leader: connections | 158 | 193 | 263 | 362 | 513 |
| leader: packets sent a second | 6,200 | 6,300 | 7,400 | 7,800 | 15,300 |
| leader: threads | 102 | 102 | 101 | 100 | 67 |
| leader: resident MiB | 3,900 | 4,100 | 4,100 | 4,000 | 2,800 |
| leader: cores used, tunnels included | 3.0 | 3.0 | 2.9 | 3.0 | 2.8 |
| probed agent: connections | 18 | 26 | 42 | 66 | 68 |
| probed agent: packets sent a second | 710 | 1,200 | 2,300 | 3,700 | 4,000 |
| probed agent: threads | 28 | 28 | 28 | 28 | 28 |
| probed agent: resident MiB | 170 | 173 | 175 | 182 | 193 |
| probed agent: cores used, tunnels included | 0.14 | 0.20 | 0.41 | 0.48 | 0.46 |

These runs kept no connections open in advance. With those, at 100 sites and 20 cells, every replica has about 720
connections, and a probed agent about 200.

A node's configuration is 42 kB at 48 sites and 3 cells, and 108 kB at 100 sites and 20 cells. `configure` writes the
files for 980 machines in about 7 s.

The code bounds what a leader sends, whatever the traffic. It asks for at most about 10,000 answers to probes a second,
and sends at most 4,000 pieces of news. So probes in the whole estate grow with the number of cells, and agents feel it
first. Workers report only to their own site's agents.

### Sizing

| part | give it |
| --- | --- |
| cells | One for each region, until a cell's busiest hour nears 4,000 decisions a second at 100 sites. The number is fixed at founding. The margin lets a new leader clear the backlog of a failover. |
| replica | 4 cores and 16 GiB. A follower needs as much, since it may have to lead. |
| agent | 1 core, and two agents at each site. Probes go to the first, so point clients at the second. |
| worker | 1 core. One that only reports its health takes 2% of it, 150 MiB and two connections. |

More than 24 cells, or more than 100 sites, has not been run on real machines.

### On your own hosts

```sh
bin/tollgate workload wide --sites 100 --seed 4711 --minutes 0.01 --out estate
bin/tollgate configure --topology estate/topology.json --hosts hosts.yaml --cells 20 --workers 720 --out kit
```

Install and start the nodes as in deployment.md. At each site, list the replicas' hosts first. Then run
this on load machine `I` of 20, where `URLS` lists `SITE=https://HOST:PORT` for the agents of the `I`th cell's sites.
`kit/cluster.json` has them.

```sh
bin/tollgate bench batch --url "$URLS" --ca kit/authority.pem --token-file kit/operator.token \
  --share "$I/20" --seed "$SEED" --start-at "$TIME" --report "share-$I.json" \
  --shape day --rate 51000 --wan on --warm-up 60 --seconds 345
```

For the peak rate of `N` cells, use `--sites 48` and `--cells N`, give the followers' URLs, and replace the last line by
`--rate $((28000 * N)) --load 1.5 --window 4000 --warm-up 35 --seconds 20`. Gather the reports, and add them up:

```sh
jq -s 'map(.[0]) | {rate: (map(.figures.decisions_per_s) | add), worst_p99_ms: (map(.figures.p99_ms) | max),
  faults: (map(.faults) | add)}' share-*.json
jq -cs 'map(.[0].load.seconds) | transpose | map(map(.decisions) | add)' share-*.json   # each second's decisions
```

## Comparison with etcd

The `peer` module is what one would build instead of Tollgate: the same planner and prices in stateless deciders, with
reservations and decisions in a three-member etcd. It is no part of the product or its archive.

```sh
peer/compare          # Tollgate and the peer in turn, three times for each row; needs etcd 3.4 on the PATH
peer/run --help       # the peer's tuning
peer/run --deciders ams,iad,sin -- bin/tollgate bench peak
```

### Results

**Tollgate just meets one of its targets**, twice the peer's rate, **and misses the other**, half its p99 wait over the WAN. Every run below
passed the same audit of promises 1 to 3.

| decisions a second, no WAN | the runs, in order | median | their p99 waits, ms |
| --- | --- | --- | --- |
| Tollgate, one cell | 63,626, 65,627, 66,769, 68,234 | 66,198 | 194, 164, 172, 153 |
| the peer | 31,066, 30,891, 29,310, 31,262 | 30,978 | 247, 290, 246, 232 |

One cell made 2.1 times the peer's median, and its worst run 2.04 times the peer's best. The margin is thin, and needs a quiet host,
since Tollgate keeps about twice as many cores busy. On a contended one, much the same code
made 38,807 a second, 1.9 times the peer's median and 1.7 times its best run. The default three cells made 1.6 and 1.4 times there: on one machine,
their nine replicas share the same cores.

Each run is `bench peak --warm-up 15 --seconds 15`, as in `RUNS=4 BENCH='--warm-up 15 --seconds 15' peer/compare peak`: batch calls,
releases running, and at most 4,000 queries undecided. All queries were admitted. The systems ran in turn at 54234d7, on 32 AMD EPYC
cores of a shared host that was quiet at the time, with etcd 3.4.23.

| the wait on `day` over the emulated WAN | `MEMBERS` | `DECIDERS` | p50 of each run, ms | p99 of each run, ms |
| --- | --- | --- | --- | --- |
| Tollgate, three cells | | | 130, 129, 143* | 355, 354, 406* |
| the peer, in Europe | fra,ams,lon | fra | 260, 260, 279* | 478, 474, 499* |
| with regional deciders | fra,ams,lon | ord,fra,sin | 192, 194 | 491, 495 |
| with etcd on three continents | lon,iad,sin | lon | 308, 313 | 569, 560 |
| with both | lon,iad,sin | ord,fra,sin | 268, 476* | 609, 2,789* |

That is 0.74 of the peer's best p99, and 0.67 of its best median. With etcd on three continents the ratio of p99s is 0.63.
That layout can survive the loss of a region, whereas Tollgate's default cells then lose that region's IDs and go on with the rest.

The method is `MEMBERS=... DECIDERS=... BENCH='--warm-up 15 --seconds 90' peer/compare wan`, about 3,000 timed queries a run.
Other work kept the 32 cores at a load average of 11 to 39, and over 130 in the runs with a star.

Half the peer's best p99 is out of any design's reach. One round trip from the submitter to the farthest site read, which the
fourth promise needs, has a p99 of about 250 ms on paper.

### The peer's design

It shares Tollgate's HTTP front, mesh, agents, probes, JVM options and emulated WAN, which etcd's own traffic crosses too.

| key in etcd | holds | a transaction requires |
| --- | --- | --- |
| `id/ID` | which transaction decided the ID, and its lease | the version that the decider last saw |
| `used/DECIDER/RESOURCE` | that decider's admissions less its releases | that the others' are under ceilings that add up to the capacity |
| `turn/DECIDER` | that decider's last transaction | its predecessor, so up to six can be in flight |
| `bundle/...` | a transaction's queries, decisions and releases | |

Each decider plans on one thread, which was 59% busy at the peak rate. A transaction carries up to 2,000 operations. A decider caches what it writes and never reads before writing: a wrong
guess fails the comparison, and is tried again. One decider beside etcd's leader is the default.

The peer is spared some of Tollgate's work. It has no waiting room, gathering of bursts, quotes or changes of topology.
Its leases trust the wall clock, and those of a dead decider expire only once a successor starts. A decider stops if
etcd does not answer. etcd is never compacted.

`DecidersIT` races three deciders on a real etcd, and audits the result. It is skipped unless `etcd` is on the PATH; `.ci/run` installs Debian's.

