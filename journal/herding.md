# Herding

A cell sees the other cells' admissions late. If prices are steep, all cells see the same cheap site, all send their work
there, and all leave it together. The risk grows with the rate: curves are as wide as the queries are large, so at 100 times
the rate they are very steep.

## The measure

`benchmarks/run prices.Herding 100 300 POLICY:CELLS:STALENESS...` replays 5 minutes of `day` at 100 times its rate, and
measures the second half. A site's swing is the root mean square of its fill's distance from its own mean over the 30 s around.
The staleness is added to the network's delay, for fills and prices only. The present figures are in
[docs/prices.md](../docs/prices.md#several-cells).

A first run of 160 s was useless: the estate was still filling, and that trend was most of one cell's swing (0.64%, against 0.17%).

## The first cure: flatter curves

Each cell times its news with echoes, so it knows how stale its view is without trusting clocks. Staleness over the usual
holding time is the share of a resource that changes hands unseen. No curve may grow by more than e over that share. With one
cell, or at the usual rate and delay, the curves are wider than that anyway.

At first every curve was flattened alike. That cut the swing at 5 s from 8.5 times one cell's to 2.0 times, and left 1.51 at 1 s.

| tried at 5 s | swing | refused |
| --- | --- | --- |
| no cure | 1.46% | 2.5% |
| **curves as wide as the unseen share** | 0.34% | 2.7% |
| twice as wide | 0.32% | 3.0% |
| four times as wide | 0.30% | 3.3% |
| as wide, and that share kept free as well (4 minutes, in which one cell swings 0.31%) | 1.23% | 2.5% |
| twice as wide, and that share kept free (likewise) | 0.46% | 1.8% |

Wider curves hardly helped, and the cure was dear: at 1 s it refused 0.65%, where `no-damping` refused 0.32%.

## The owner's curves

An owner hears of loans at once, so its view of its own resources is fresh. It needs little damping, and its steep prices can correct what the
others do blindly. These runs flatten the owner's curves by a share of the usual amount. Each entry is the swing, and the value refused.

| the owner's share | 1 s | 5 s |
| --- | --- | --- |
| 1, as before | 0.259%, 0.65% | 0.341%, 2.70% |
| 0.25 | 0.308%, 0.48% | 0.368%, 1.32% |
| **0.1** | 0.247%, 0.36% | 0.450%, 1.17% |
| 0 | 0.240%, 0.32% | 0.642%, 1.53% |
| 0, with room kept free for what is unseen | 0.324%, 0.30% | 0.862%, 1.60% |
| 0, with slower levels and the others twice as flat | | 0.501%, 1.44% |
| 1, with prices by the region's fill | 0.219%, 1.25% | 0.318%, 3.10% |

We first chose 0.1. It meets the goal of 1.5 at 1 s, and refuses about half as much at both delays. It makes the swing at 5 s worse, and no row meets
the goal there. We put admissions first. The steadiest rows refuse the most, so we suspect that their sites are steady because they are
stuck at full. Each entry is one run, and the same design gave 0.450% and 0.502% on two builds.

With every curve flattened, half or more of the refusals at the usual rate and 5 s were `unreachable`, not `congested`. It seems that a cell plans
on room that is gone, and waits out its deadline for a loan, because the news that would tell it so is what the test delays.

**It was then taken out again.** A scenario test failed with it: 12 cells wanting one link, with all news 1 s late, used only 80% of it
on 2 of 12 seeds. They refused queries as `congested` with a fifth of the link free. The likely cause is that a level learned on the owner's
steep curve is too high on the others' flat ones. With every curve flattened alike, all 12 seeds reach 90%. So the first row stood, in
d99493d, and commit 3121566 has the other. The five 12-site workloads score as before, since at their rate nothing is flattened. Sending the level in a form
that does not depend on the curve's width might keep the gain, and has not been tried.

## The cure that stands: a mirror

Sorting the refusals showed what flat curves do. At 5 s, 186 were `congested`, and 28,000 had found no room or no loan. The
prices had stopped deciding, and the sites were stuck at full. Less feedback was the wrong cure for late feedback.

A cell does have one fresh figure, which is its own use. All cells see the same prices, so when its own use of a site has risen by 2%
since the news was sent, the others' has probably risen by 2% too. It prices the fill that this implies, much as a Smith predictor
does for a plant with dead time. Its own queries are then magnified, so the curves are widened to suit such lumps. The gain is at most the number of
lumps that change hands unseen, less one. That is zero at the usual rate and delay, where one query says nothing about the others.

These are at 100 times the rate, with 12 cells and 5 s. One cell swings 0.182%, and refuses 0.24%.

| design | swing | refused |
| --- | --- | --- |
| flat curves | 0.341% | 2.82% |
| the mirror, and 30% of the flattening | 0.227% | 0.97% |
| the same at twice the gain | 0.205% | 1.07% |
| the mirror, wider lumps, and 10%, 3% or none of the flattening | 0.206%, 0.177%, 0.188% | 0.63%, 0.47%, 0.42% |
| with 5% of it, and no mirror for a cell's own resources | 0.208% | 0.63% |
| no flattening, a memory of twice the staleness, and lumps as they are | 0.178% | 0.55% |
| **the same with wider lumps** | 0.193% | 0.47% |

So the flattening went altogether. Lower rates settled the rest. Each entry is the swing over one cell's, and the value refused.

| design, at 5 s | the usual rate | 10 times it |
| --- | --- | --- |
| flat curves | 1.69, 1.81% | 2.80, 2.48% |
| no cure | 1.43, 2.34% | |
| a gain of at most a fifth of the unseen lumps | | 1.24, 0.72% |
| at most about half of them, with lumps widened little or not at all | 1.19, 2.26% | 1.15, 0.55% |
| **at most all of them, with wider lumps** | 1.15, 1.50% | 1.15, 0.44% |

The guess is wrong when one cell surges alone. That cell then overprices for about twice the staleness, which is under a second on a real network.
