# Outliving a region

## The problem

A cell's majority stood in its own region. When that was destroyed, its decisions since the last backup were gone, and its tenants' quotas waited for an operator.

## The two layouts

`--survive region` puts two voters at home, two in the nearest other region, and one in a third. Nothing else had to change: the cell elects a leader elsewhere, and still owns its IDs and quotas.

I ran `up` on the built-in 12 sites with the emulated WAN, and then `load` with `day` for 45 s, of which the first 15 were left out. The two layouts took turns on a quiet 32-core AMD EPYC. All six audits were clean.

| layout | median wait, ms | p90 | p99 |
| --- | --- | --- | --- |
| site | 115, 113, 112 | 289, 289, 288 | 391, 389, 389 |
| region | 200, 199, 205 | 369, 369, 374 | 494, 495, 497 |

**The default stays `site`.** Every decision would pay 87 ms, which is 77% of the median, against a rare event. A region that is only cut off would also admit nothing, where now it goes on with its local queries.
Where regions are a few milliseconds apart, the first cost vanishes, and `region` is the better choice.

## Standbys after the loss

Five voters in two regions give one a majority. Refusing that swap would keep every commit in two regions, but leave a cell that stops at the next restart. So the swap is made once fewer than three regions
have a usable replica, and `spread_lost` says so. While three do, it is refused.

The first standby stands in the region with one voter, since only there can it replace any of the five.

## On real processes

`faults lost-region` ran with 22 processes on four cores of a busy machine. The lost region's IDs were served after 3.9 s, and its tenant's quota after 5.7 s. A lease from before the loss held.
Between the two swaps each of the four living voters was killed and started in turn, which paused the cell for 1.1 to 3.1 s. The audit of 8,877 admissions was clean.

The lead does not move to a better placed voter while the preferred one is dead, and the voters do not spread out again by themselves when the region returns.
