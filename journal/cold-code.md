# Cold code

Two figures are off. A LAN's median wait 10 to 15 s after a start should be 15 ms, and a successor should decide at full speed at once. **Both are missed.**

## A cluster that has just started

`bench lan --warm-up 10 --seconds 5` at ad990d40 starts 15 replicas and 12 agents on one machine of 32 cores. Each row is **one run** on a machine that ran nothing else, though its host did.

| options of every node | median in seconds 5 to 10, ms | in 10 to 15 | p99 then |
| --- | --- | --- | --- |
| as they were | 290 | 107 | 692 |
| compilers at the lowest priority | 274 | 147 | 612 |
| **two compiler threads, not four** | 194 | 63 | 161 |
| both | 164 | 44 | 113 |
| the optimizer's thresholds eight times as high | 141 | 55 | 168 |
| that, and two threads | 144 | 60 | 163 |
| no rehearsal | 73 | 52 | 130 |
| no rehearsal, and the higher thresholds | 49 | 34 | 71 |
| no rehearsal, and two threads | 48 | 26 | 64 |
| the quick compiler alone, and so no rehearsal | 14 | 14 | 36 |

So about half of the wait is 15 rehearsals of 20 s of CPU each, all at once, and most of the rest is 27 optimizers that compile the same code. Both come of sharing one machine.

| option | verdict |
| --- | --- |
| Two threads | Kept in the testbed, when the replicas' usual four would be more than the cores. The same code is compiled in the end. |
| A low priority | Each node of the testbed has a session of its own, as a service has a cgroup. Linux shares the cores among those first, so a priority counts only within a process. |
| Higher thresholds | They put the cost off. Code that runs once for each commit would stay slow for minutes, and the rehearsal would reach no threshold. |
| No rehearsal, or no optimizer | They would buy this figure with the failover's, or with the warm rate. |
| Class-data sharing | Not timed again. Classes are loaded before these seconds, and [it gains nothing at a first start](failover.md#the-demo-on-two-cores). |

## A successor

`testing/benchmarks/cold-leader` freezes a leader at 8,000 queries a second, so that a replica which has only rehearsed takes over. Ten seconds later it freezes that one, and the first takes over, warm.
The difference is the most that any rehearsal could gain. Replicas had four cores each. The host withheld 15 to 25% of the time, so these are rough. One more run with the low priority passed its time limit in the audit, and gave no figures.

| options | from the election to leading, s: cold | warm | seconds with a median over 150 ms: cold | warm |
| --- | --- | --- | --- | --- |
| as they are | 0.40, 0.23 | 0.20, 0.19 | 7, 5 | 1, 2 |
| two compiler threads, not three | 0.33, 0.34 | 0.30, 0.12 | 3, 5 | 2, 1 |
| compilers at nice 15 | 0.34 | 0.14 | 4 | 1 |

**Cold code costs about 0.15 s of the gap, and 3 s of long waits.** Neither option is clearly better, so a node's options stay as they were.
A low priority also has a danger: the JVM gives it to the quick compiler too, and a node whose cores are full would stay in the interpreter. It also prints a warning unless the node runs as root.

## What stands in the way

The rehearsal reaches the core and the formats. It does not reach Ratis's leader, `LeaderThread` or the node's side of a leader's sockets. To reach them, a node would have to run a second cell of three replicas inside itself,
with ports, folders and stores of their own. That was not built. The 3 s above are its bound.

A cell whose replicas have each led once is warm for good. So handing the lead round while a cell is quiet would not help, since there is then too little traffic to compile anything.
