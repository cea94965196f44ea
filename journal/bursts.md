# Bursts

The method is that of [prices.md](prices.md#method).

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

## Pacing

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
