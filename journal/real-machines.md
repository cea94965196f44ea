# Five replicas and lapsing loans on 97 machines

The 12-site estate, from a `configure --workers 60` kit, ran at 2d597c6 on eight virtual machines a site: two of two cores, for replicas, and
six of one. Round trips between the continents were 80, 140 and 150 ms. The load came from one machine of eight cores, with no delay to any
site. Each figure is one run.

## Against the release

| | bf2e603, three replicas | five replicas |
| --- | --- | --- |
| `bench batch --shape day --rate 2000 --wan on --warm-up 30 --seconds 25` | p50 46 ms, p99 277 ms | p50 78 ms, p99 309 ms |
| `bench peak --rate 40000 --wan on --window 8000 --warm-up 15 --seconds 15` | 20,112 a second, p99 0.9 s | 13,965 a second, p99 2.5 s |

The peak is 31% lower. A leader of two cores now feeds four followers, but I did not run the new code with three replicas, so that
is a guess at the cause. The default buys surviving any two failures with rate that the usual traffic, 33 a second, does not need.

## Faults

`load --abandon-percent 2`, 200 queries a second for 300 s. A power loss drops what was not synced.

| at | fault |
| --- | --- |
| 25 s, 40 s | ams, the site of eu's leader, loses power, and then fra. Both start again at 65 s. |
| 100 s | Asia is cut off for 110 s, so loans lapse both ways. |
| 235 s | North America loses power for 15 s: four replicas of its cell, and one of each other. |

All 60,149 queries were decided: 49,205 admitted, 10,936 refused as unreachable and 8 as congested. The audit of 257,091 requests, given the
outages, found all four promises kept, and nothing stayed reserved. Holders gave up 1,288 leases. The slowest wait was 32 s.

## On one machine

Three alternating runs of bf2e603 and 5304c7f4, on 32 cores of a contended host:

| | bf2e603 | now |
| --- | --- | --- |
| `bench peak --warm-up 10 --seconds 10`, decisions a second | 49,569, 50,928, 56,940 | 17,811, 32,273, 31,325 |
| `replay` of 240,576 queries | 36.0, 40.7, 37.4 s | 30.8, 31.7, 29.9 s |
| `bound` on them, at the same slots | 29.4, 27.3, 28.9 s | 7.4, 7.6, 9.1 s |

The peak fell by 38% at the median. Five replicas now share the cores where three did, and with three the new code is [about a tenth slower](tenants.md#speed). This is the first thing to profile next.
