# Work after 0.4.0 that was left out

Commit 55539368, which is in the history of main, holds work that was never released. Its own commits were lost, so it is one commit of their tree.
It has live deadlines, preemptible and rigid work, nested limits, archives in object stores, standby replicas, restores as a new generation, and changes for speed and scale. It changed feature level 3, so its formats cannot be taken as they are.
It has since been [united with 0.5.0](union.md).

## Its fixes

| bugs | what became of them |
| --- | --- |
| NEW500, NEW524, NEW525, NEW530, NEW610, NEW650 | 0.4.0 has them. They are fixed, and each has its file here. |
| NEW611, NEW614, NEW730 | 0.4.0 has their causes, which are fixed as TS3, EN1 and FL1. |
| The others, from NEW526 on | By their files, they need its features. That was read, and not run. |

## Its own open bugs

- A restore can overbook if the old cell runs on and the operator shortens its wait ([GR1](bugs/bug-GR1-restore-of-a-cell-that-runs-on.md)). `--leases-end-in` also shortens the wait for every other fenced cell.
- After a busy leader's loss the p99 wait was 27 s. A later change brought it to 8 to 10.5 s, with a worse early median. At 70% of the peak, long waits last over 12 s.
- In `faults added` a holder lost its lease, probably by the emulator's restart ([FL2](bugs/bug-FL2-extend-cuts-the-wan.md)). `archive-s3` failed once, with no known cause.
- Under overload, Spark moved 8 to 10 times the bytes.
- Seed 608115 ends with a site withheld, and in seed 614272 speeds use 108% of a link.
- With 300 sites, the loss of the busiest leader's site cost 15,994 leases.
- Rigid work is stopped needlessly (NEW791 and NEW792). Fixes for a repeated restore and for the audit (NEW750 and NEW751) were on a branch that is lost, and [have been sought again](bugs/bug-GR4-lost-fixes.md).
- Its `NoisyNeighbourIT` was loosened, and its `CrashPointsTest` failed in its last run.

## What the fixes of 0.5.0 cost

`bin/tollgate bench peak --warm-up 10 --seconds 10`, on 32 cores, with the two builds in turn. The machine ran nothing else, but its host was busy.

| build | decisions a second | p99 wait, ms |
| --- | --- | --- |
| 0.4.0, 529ccf88 | 19,633, 23,147, 29,069 | 944, 406, 335 |
| f6c9fb63 | 19,601, 23,927, 25,557 | 475, 393, 365 |

The runs differ more than the builds do. No fix was timed by itself.

The later fixes, up to be1b31ac, were timed alternately with 0.4.0, by `bench peak --warm-up 10 --seconds 10` on 32 cores. They made 13,938, 17,086 and 18,986 decisions a second, against 21,240, 22,357 and 24,068.
That is 24% less at the median. Their runs also waited 1.8 times as long for the host's processors, so a part may be noise. Which fix costs the rest is not known.

341a3a53 was timed in the same way, and did not show that loss: 12,000, 19,718 and 28,079 decisions a second, against 13,887, 19,103 and 23,889. The rate of all six runs fell as the wait for the host's processors rose, so neither series can show a cost of this size.
