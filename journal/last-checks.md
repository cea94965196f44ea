# The last checks of 0.6.0

All ran on one machine of 32 cores, side by side. They found bugs, so they are not all of one commit. The testers were models that wrote none of the code.

## Fresh seeds

| commit | seeds | failed | cause |
| --- | --- | --- | --- |
| db2e5b9b | 10,000 | 2511133, 14211492 | [NEW3930](bugs/bug-NEW3930-late-report-after-a-restart.md), [NEW3950](bugs/bug-NEW3950-promised-cores-not-told-again.md) |
| f012fa62 with NEW3950's fix | 18,000 | 14231023, 3531223 | [NEW3960](bugs/bug-NEW3960-moved-closed-link-gives-floors-as-spare.md), twice |

Each set was spread evenly over the ranges that turn on different features. All three bugs were the product's, and are fixed. Two gave out spare beside a floor, and none overbooked a reservation.
One seed in 7,000 failed, so CI's few thousand would not have shown them, and more may be left. I also lost the results of up to 4,000 other seeds, by cutting their output short.

## `faults`

To get through 60 scenarios, I gave each four cores, and ran six or seven at once at a load of 300 to 440. **That was a poor choice:** a cluster of 28 processes fills four cores by itself, so the times say little, and the failures took more runs to read.

| commit | cores | scenarios | passed | passed, with a missed target | FAILED |
| --- | --- | --- | --- | --- | --- |
| 372f7f3c | 4 | `slow-disks`, `disks-five`, `damaged-files`, `restored` | 4 | | |
| 2a687aec | 4 | 52 others | 38 | 10 | 4 |
| 92392023 | 4 or 5 | `overload`, `busy-*` | 1 | 3 | |

No audit found a violation. An earlier run of `archive` failed through [a fault of the scenario](bugs/bug-NEW3870-archive-scenario-assumed-no-local-copy.md).
Three of the four failures were run once more, on 14 cores at 92392023, to tell a lack of CPU from a fault. Nothing was changed for them, and they still count as failures on four.

| FAILED | on four cores | on 14 |
| --- | --- | --- |
| `each-site` | One failover took 9.2 s, and three leases of 10 s ran out. See [NEW3871](bugs/bug-NEW3871-slow-second-failover-on-four-cores.md). | Passed, with 2.3 s at worst. |
| `archive-s3` | Three times, the archive still had a problem after three minutes. The run does not keep which. Its segments are of 8 kB, and the replicas that I looked at had uploaded all but their last by the end. | Passed. |
| `grab` | Its 12 cells did not come up in three minutes. | Passed. |
| `starved-leader` | The lead never moved, and 100 of 300 holders lost their leases. Seeds and a build kept the followers' cores busy, which is [NEW3940](bugs/bug-NEW3940-starved-leader-among-busy-machines.md). | |

The ten with misses were `restarts`, `failover`, `lost-borrower`, `peak`, `calm`, `calm-regions`, `flood`, `full-disks`, `standbys` and `sick-leaders`.
An earlier build, with 32 cores, took 0.7 s at the median in `failover` and 1.0 s at worst, 3.1 s in `restarts`, and 5.1 s in `two-sites`. Those have not been measured so since.

## Testers

One tested 372f7f3c, and found [NEW3850](bugs/bug-NEW3850-stale-move-gets-400.md). A second listed the promises, and checked 204,916 requests and 47,144 decisions at 2a687aec against them, under kills, pauses, cuts, moves and a blackout.
It found no wrong answer. It did find eight missed timings on busy cores: four of NEW3940, three short leases that ran out, and one `unreachable` with no fault, near a site's move.

Its checker catches 42 planted faults. A third model judged two of its changed checks weaker than before, those of a resumed lease and of starvation, and they were not mended.
It did not try disk faults, archives, fences, standbys, upgrades, clocks, TLS, lapsed loans, relays or the connectors.

## Kubernetes Jobs

`testing/kubernetes/trial full` passed once at 4a4e60f8, with TLS and tokens: 1,065 Jobs and 1,904 pods. Two runs before it failed on [checks](bugs/bug-NEW3892-trial-trusts-a-date-after-a-silence.md) that [were wrong](bugs/bug-NEW3893-trial-expects-an-empty-line.md).
