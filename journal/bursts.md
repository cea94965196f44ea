# Bursts

Levels learn over minutes, and a burst can fill the estate in a second. Its first queries then take the room, whatever they
are worth. All of this went with the first prices: [prices.md](prices.md#bursts) says what that cost. The method and the notation are those of
[first-prices.md](first-prices.md#method).

## The first design

| design | storm-2 | cron-2 |
| --- | --- | --- |
| `cheapest` | 17.2 (74.1) | 17.8 (75.7) |
| the curves alone | 11.28 (78.8) | 14.9 (77.2) |
| gather for 250 ms, smallest first | 10.40 (78.8) | 12.7 (76.9) |
| gather for 1.2 s | 9.84 (78.8) | 11.2 (76.6) |
| a toll solved from a sample of recent queries, no gathering | 10.33 (78.9) | 11.1 (75.3) |
| the toll, and gathering for 250 ms | 10.16 (78.9) | 10.7 (75.4) |
| the toll, also charged ahead of a scheduled burst | 8.61 (75.9) | 7.73 (57.6) |
| the same, but only in the last fifth of the gap | 8.61 (76.4) | 8.66 (70.0) |
| **with a price for each resource, learned from burst to burst** | 8.78 (76.9) | 8.13 (70.2) |
| the hindsight bound | 5.70 | 4.00 |

- The toll does what gathering does, without the wait. We still gather for up to 100 ms, since a burst that comes in one
  instant can be sorted perfectly at almost no cost.
- Foresight is the large gain, and it is paid for in work: every long query that would overlap the burst is refused. Unbounded,
  it kept only 76% of `cheapest`'s work on `cron`. Notice is therefore 20% of the gap or one turnover. The bound has no such
  limit, which is a large part of why `cron` stays furthest from it.
- **Freezing the levels during bursts was a wrong guess.** It gained nothing on `storm`. With a burst each minute (`day-3`
  with its time warped) the levels learned only in the troughs: 8.26 frozen, 5.64 not.
- **One toll for all cores was not enough.** In that same trace a burst fitted the estate but not its hot regions, so the toll
  was 0 while 5% of the value found no room. A burst price for each resource took it from 6.28 to 3.12. Charging the higher of
  the two prices, not their sum, gave 3.88.
- With 12 cells `storm-2` first refused 9.64 in `replay`, against 8.75 with one. Each cell took its share of a burst from the last
  instant of it, when the others had finished, and stray arrivals stretched its length. Means and variances over the whole burst
  gave 8.84 against 8.63.
- Bursts at random times are the weak case: on `day-3` warped so, `replay` refused 10.1, `cheapest` 13.7 and the bound 4.6.
  Hindsight knows when they come.

### Pacing

On `cron-2`, a quarter of the refusals were `no_capacity`, and most of those fell in the last two of a burst's eight seconds. One toll
for all cores had let the first queries fill the hot sites and links. So each resource now has a second wall, at the fill with
which the burst would end. A resource that the last bursts did not come near filling pays none.

| design | cron-2 | pulse-2 | storm-2 |
| --- | --- | --- | --- |
| before | 8.17 (69.8) | 4.28 (82.8) | 8.77 (76.7) |
| every query in a burst pays more of the wall, however short | 7.95 (70.1) | | 8.76 (76.6) |
| the same, and the toll rises with a site's fill above the mean | 7.89 (70.2) | | 8.75 (76.6) |
| more of the wall, a pace wall, and a lower toll | 7.46 | 3.38 (83.2) | 8.34 (76.7) |
| the same, dearer on links, by the last bursts' rise, with 20% notice | 7.42 (70.3) | 2.80 (82.8) | 8.47 (76.5) |
| **the same, with a still lower toll** | 7.30 | 2.80 (82.8) | |

With a pace wall the common toll does best when it is set to let in 140% of what fits. A notice of 27% gained 0.2 more on `cron`, but kept
under 90% of `cheapest`'s work. Bursts at random times gained little, from 10.0 to 9.9 in `replay`: the last burst says little about the next.

## The second design

The first had been fitted to bursts that are punctual and all alike. We wrote five shapes that are not, and it closed 49 to 74% of
the gap between `cheapest` and the bound on them. It also lost 0.35 points on `storm` with 12 cells. Entries below are the percent
of the gap closed on seed 2, in the harness. Seeds 3 and 4 checked the result. Seeds 1 and 5 were scored only at the end. Commit 9bd4449 has
the losing designs, as patches.

| design | cron | pulse | sloppy | clocks | surges | raids | gusts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the curves alone | 20 | 62 | 22 | 37 | 50 | 41 | 24 |
| the first design | 76 | 91 | 58 | 50 | 74 | 52 | 49 |
| the same, gathering everything for 1 s | 75 | 92 | 60 | 54 | 74 | 53 | 49 |
| loose schedules; the rest from past lengths, or else three times what has been | 75 | 90 | 65 | 60 | 67 | 58 | 47 |
| the same, told each burst's true length | 80 | 93 | 81 | 80 | 73 | 59 | 53 |
| the rest from a smooth law of lengths | 79 | 93 | 73 | 74 | 70 | 60 | 52 |
| and marginal queries stay for 0.8 s | 80 | 94 | 79 | 78 | 70 | 63 | 56 |
| and no false schedules, nor a burst ended too soon | 81 | 94 | 79 | 81 | 75 | 66 | 58 |
| and a toll ahead of random bursts, with less work given up | 79 | 93 | not run | not run | 78 | 69 | 61 |

On seed 5, in `replay`, the gap closed went from 74.5 to 77.1 on `cron`, 49 to 70 on `sloppy`, 42 to 77 on `clocks`, 61 to 67 on `surges`,
55 to 65 on `raids` and 35 to 57 on `gusts`. The steady prices changed a little in between. On seeds 2, 3 and 4 of `storm`, 12 cells now refuse
0.19, 0.18 and 0.16 points more than one.

### How long a burst will last

We expected the gain to lie in gathering for longer. Most of it lay here: the true length was worth 16 to 20 points on `sloppy` and `clocks`.
A burst that outlasted those before it was taken to go on three times as long again, so its last seconds refused 70% of the queries
with a tenth of the estate free. A log-logistic law has no such cliff. Its median did best: the 75th percentile of the rest cost 3 to 4 points.

Judging a resource's pace by its rise in the present burst, and not in past ones, lost 2 to 4 points on every shape.

### Which queries wait

Gathering everything for longer gains little, and would move the median wait. Keeping back only the marginal queries gained 2 to 6 points,
except on `surges`, which outlast any wait that is allowed. With many cells, it matters how they are let go. These are replays of `storm-2`,
in percent refused:

| when the burst ends | 1 cell | 12 cells | what happened |
| --- | --- | --- | --- |
| nothing was kept back | 8.41 | 8.69 | |
| all go, with no toll | 8.33 | 8.70 | Every cell planned on the same free room, and loans went to whoever asked first. |
| all go, at the toll that fits them into the cell's share | 8.54 | 8.69 | A tenth of the estate stayed empty, as hot sites refused some that had paid. |
| **those that fit the share go, and the rest once the others have been heard** | 8.28 | 8.48 | |

Adding the age of the news to the burst's length did nothing (8.69), and twice that did harm (8.79). So did rounds of 250 ms (8.82).
Gathering on the first signs of a burst, before it is proved, gained 0.04 to 0.08 on `storm` with 12 cells and 0.36 on `gusts-2`: each cell
needs ten arrivals for its proof, and twelve cells had let 120 queries in unsorted.

### Schedules

A schedule is now the period and the slack under which past bursts are most likely, against their coming at random. It counts sizes too.
Without that, `clocks` looked like one middling burst a minute, and closed 75% in place of 82%.

A fixed notice gave way to a bound on the work that is given up, which serves any schedule and none. On `cron-3` a bound of 15% closed 80% of the
gap with 89% of `cheapest`'s work, and one of 11% closed 78% with 92%. We chose 12%.

### Bursts at random times

**We first found that a toll by their mean rate was useless, and that was wrong.** A fault let each burst match itself, so random bursts
seemed to have a short period, and the room was cleared for that. Without the fault it gained 4 to 8 points on `gusts`, 4 to 5 on `raids` and 1 to 2 on `surges`, for 6 to 8% of the work.

It does not reach 75% on `gusts`, and we do not think that anything will. Even the true length of each burst left it at 53%. The bound empties
the estate just ahead of each burst, and without that knowledge the room must stand empty all the time.

With bursts added to `whales`, `tail`, `hubs` and `ocean`, that toll gained nothing and cost 4 to 8% of the work. Two cures were tried:

| cure | `whales` with random bursts | `raids-3` | `pulse-2` |
| --- | --- | --- | --- |
| no toll ahead | 5.01 (54.1) | 6.17 | |
| none | 5.00 (50.2) | 5.65 | 2.19 |
| each core-second is worth a tenth of the mean value of one | 5.07 (53.4) | 6.34 | 4.14 |
| **the bound shrinks with the square of the share of work that the rent admits** | 5.07 (51.4) | 5.64 | |

The first cure judges by the price of a core, and so misses bursts that fill only a region or its links. The second is partial: `cheapest` admits
59.7% of the work of that `whales`, so it stays under the 90% at which we aim.

## Bursts on heavy tails

Public traces have both, and none of our shapes did. So we added bursts to `tail` and to sizes from a power law. Three of those five traces closed
under 75% of the gap. This round used `replay` itself. Commit b3f96a9 has the harness, the shapes and every option below.

One burst showed the main cause. The toll was solved as if it were the only price, and each site's burst level came on top. So the first
seconds refused too much, and the last queries took what was left, unsorted. The mean level now counts toward the toll.

Entries are the percent of the gap closed, on seed 3. The search used seed 2, but seed 3 chose among the last few rows, so it flatters them a little.

| design | `tail`, each 5 min | `tail`, each minute | power law, each 5 min | power law, each minute | mean of 13 shapes |
| --- | --- | --- | --- | --- | --- |
| as it stood | 70.6 | 81.3 | 65.8 | 68.2 | 73.1 |
| 70% of the mean level counts toward the toll | 71.6 | 81.6 | 67.9 | 72.2 | 73.7 |
| an evolution strategy over 23 constants, many of them new | 71.4 | 85.8 | 71.3 | 74.2 | 74.6 |
| **all of the level counts, levels learn faster, sites' pace walls are lower, and a query that ends early in a burst pays less** | 71.9 | 84.1 | 70.5 | 73.8 | 74.6 |

The admitted work moved by a point at most. On seed 5, which was scored once, `cron` went from 77.1 to 78.2, `sloppy` from 69.5 to 71.0, and `gusts` from 56.7 to 56.5.

| what did not help | result |
| --- | --- |
| A toll that fades out after the burst, for the usual queries that follow | 0.1 points in the mean |
| A wall ahead of a burst | nothing |
| A toll that clears against the room of the region that the burst reads | `raids` gained 0.5 at best, and lost up to 3. I had taken its refusals for bad sorting, but the threshold only differs from burst to burst. |
| Giving up 20% of the work between bursts, not 12% | about 2 points, but four shapes were then under 90% of `cheapest`'s work |
| Holding the work at 90% by feedback, from a shadow pool that admits whatever fits | Not built. Tried on paper against 21 traces, such a pool missed `cheapest`'s work by -10 to +8%, and by 68% on `hubs`. That is more than there is to spend. |

With a burst each minute on a power law, both aims cannot be had from these prices: with no toll ahead at all, seed 2 keeps 91% of the work and closes 63% of the gap.
