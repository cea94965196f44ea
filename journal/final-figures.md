# The final figures of 0.6.0

**Every target for speed on one machine is missed.** Over the WAN, this build is no quicker than the first baseline.

| | runs on a quiet host | target | limit, by estimate |
| --- | --- | --- | --- |
| median and p99 over the WAN, ms | 134 and 359; 136 and 365 | 105 and 330 | 67 and 251 |
| median on a LAN, warm, ms | 4.6 to 4.9, at 97c6e0db | 3 | 0.8 |
| the same, 10 to 15 s after a start | 38 | 15 | |
| `contested`, decisions a second | 55,000 | 150,000 | 700,000 |
| the same, by single requests | 32,148 | 60,000 | |
| CPU for a decision in batches, µs | 240 | 90 | 16 |
| `peak`, over the same planner on etcd | 1.21, 1.32 and 1.54 times, pair by pair | 5 | |

## Method

Commit 372f7f3c ran in turn with the others on a virtual machine of 32 EPYC cores that ran nothing else. Rounds 1 to 3 had one such machine, and 4 to 6 another.
Each round had a fresh seed for all its builds: 29880, 4682, 13616, 12390, 23442 and 4483. Each run had a fresh cluster. **Every run is below, and each ended in `valid`.**

In brackets are the seconds of CPU that the host took, by `/proc/stat`, from the cluster's start to the audit's end. A run of a minute has about 1,900 in all. "Quiet" means 10 or fewer.
Only 19 of the 45 brackets are quiet, and the others say more about the host than about a build.

- The baseline, 7d57a0b, has no `bench`, and refuses the field `holder` that the client has sent since 0.5.0 or earlier. So bf2e603's `bench --dir` drove it. The baseline's own `up` started it, with `--cells 1 --wan off` for `peak`, and its default of three replicas.
- The peer ran on etcd 3.4.23, by `testing/etcd-peer/run` with the options that `testing/etcd-peer/compare` gives it.
- 0.5.0 is 9e0cba91. `testing/benchmarks/rate` drove both builds' `contested` with the new driver. Each build ran its own `bench lan`.

## `bench wan`: median and p99, ms

| round | 372f7f3c | baseline | on etcd |
| --- | --- | --- | --- |
| 1 | 141, 474 (83) | 143, 372 (272) | 274, 488 (223) |
| 2 | 136, 365 (5) | 131, 352 (131) | 260, 473 (0) |
| 3 | 137, 445 (456) | 130, 352 (0) | 260, 473 (28) |
| 4 | 146, 396 (116) | | |
| 5 | 139, 408 (77) | | |
| 6 | 134, 359 (3) | | |

A quiet run has 0.52 of the peer's median and 0.76 of its p99. It is about 5 ms behind the baseline at the median, and 10 at the p99. A commit now needs three of five replicas, which may be why.
The replays' [p99 of 332](overlapping-the-commit.md) was not reached on real processes. A busy host also hurts this build's p99 more than the baseline's, and its longest wait was 3.0 s in round 1.

## `bench peak --warm-up 10 --seconds 10`: decisions a second

| round | 372f7f3c | the same, with bf2e603's driver | baseline | on etcd |
| --- | --- | --- | --- | --- |
| 1 | 10,752 (379) | 11,034 (381) | 14,908 (149) | 22,231 (73) |
| 2 | **40,974** (5) | 33,451 (59) | 12,736 (251) | **31,084** (2) |
| 3 | 13,135 (421) | 15,623 (395) | **28,912** (2) | 9,329 (418) |
| 4 | **39,033** (6) | | **27,982** (0) | **32,213** (0) |
| 5 | 26,982 (129) | | 20,569 (31) | **25,842** (2) |
| 6 | **40,871** (4) | | **27,922** (0) | **26,490** (3) |

The quiet runs are bold. By their medians, this build makes 1.46 times the baseline's rate and 1.42 times the peer's. Their p99 waits were 193 to 314 ms, against 220 to 227 and 220 to 302.
The drivers differ in the first ratio, and no run with the old one was quiet, so its effect is not known.

[The first release](first-release-figures.md) made 2.1 times the peer's rate, at 66,000 a second, and the peer's rate is much as it was. That build had three replicas, simpler prices and 5 s more of warm-up.
It was not run again, so how much of the fall each of those explains is not known.

## `bench contested`: decisions a second, and µs of CPU for each

One cell ran `contested --warm-up 15 --seconds 5`, and then `contested --via put --warm-up 8 --seconds 5`. The stolen time covers both.

| round | batches: 372f7f3c | 0.5.0 | single requests: 372f7f3c | 0.5.0 |
| --- | --- | --- | --- | --- |
| 4 | 23,200, 562 (325) | 18,100, 679 (181) | 10,710, 1,517 | 18,422, 905 |
| 5 | 48,200, 285 (38) | 18,800, 724 (33) | 29,392, 559 | 15,504, 1,184 |
| 6 | 55,000, 240 (8) | 28,300, 470 (3) | 32,148, 539 | 20,748, 931 |

In the quiet round, batches were 1.9 times as fast as in 0.5.0, and single requests 1.5 times. The new build admitted 91 to 99.6% of the batches' queries, and 0.5.0 76 to 81%, so the new one met little contest.

## `bench lan --warm-up 10 --seconds 5`: median and p99, ms

| round | 372f7f3c | 0.5.0 |
| --- | --- | --- |
| 4 | 59, 278 (20) | 66, 151 (1) |
| 5 | 224, 732 (163) | 162, 362 (29) |
| 6 | 38, 109 (10) | 67, 166 (1) |

## Earlier, at 97c6e0db

That commit has the same code on these paths, and ran three times on another such machine.

- `contested` made 40,450 a second on a starved host, and then 68,900 and 63,100, for 183 to 200 µs each. That is more than any run above. The hosts differed, and the gap was not traced.
- `lan --warm-up 45` had medians of 4.6, 4.8 and 4.9 ms, and p99s of 10 to 12. It was not repeated, so the manual has these.

## Not run

The stand-in, whose [last figures](lean-leader.md#everything-together) stand, and `contested` and `lan` on the baseline or the peer.
