# Prices after a spell of high values

This belonged to the [first prices](first-prices.md). [The present ones](prices.md#faults-found-on-the-way) need two short rules instead.

## The problem

`faults grab` sends two grabs at a value of 10^9 and then, seconds later, two at a value of 1. Those used 12% of an idle
link. In `replay`, ordinary queries were refused for minutes after a spell of dear ones. Two things stayed high: the
levels, which fall by a fixed share each second, and the usual value, a mean over 10,000 queries. The first cure had
touched only the levels.

## Options

| option | outcome |
| --- | --- |
| Levels fall 30 times as fast once values have fallen (d99493d). | The table below. It cannot help a grab, which is over in one instant. |
| Cap the usual value by the highest of the last 24. | Dropped on paper. A batch of cheap queries would price itself, and fill the estate. |
| Cap it by the highest that any cell saw in the last second. | Dropped on paper. One cheap query after a lull would drop the prices, and the news would need a new field. |
| **Levels stand in units of the usual value, and a cell restarts that mean once the dear queries are proved missing.** | Chosen. |

The proof needs 14 dear queries to be missing by count, which guards against chance, and also by time, which guards
against a flood. At a cell with three queries a second, time proves little in a short pause. An estate that has stood
empty is the other proof: then the dear queries have been gone for as long as any of them ran.

In a grab all cells find the slump in the same instant, before any has told another. So for a second a cell goes by its
own values alone. If values fell only there, it underprices for that second.

## Numbers

The trace is `day-2`. From the second to the fourth minute its queries are twice as large, and every other has the high
value. This is the percent of queries refused in each of the next three minutes.

| high value | faster levels | chosen |
| --- | --- | --- |
| 1 | 2.3, 0.7, 0.4 | 2.2, 0.7, 0.3 |
| 10 | 4.9, 1.7, 0.6 | 2.3, 0.8, 0.3 |
| 1,000 | 21.7, 4.0, 1.9 | 7.5, 2.1, 0.7 |
| 10^9 | 34.8, 5.8, 2.9 | 8.8, 2.4, 1.0 |

The two cheap grabs went from 12% of the link to 95% and 100%.

## A wrong guess

We thought that a false alarm cost nothing, since the mean rises again at once. But the cheap queries that it lets in are
still running when the dear ones return. So a cell now remembers a pause that ended within two memories, and outwaits it the
next time. This is the percent of value refused in an hour of `day-2`.

| values | faster levels | slumps | slumps, with that memory |
| --- | --- | --- | --- |
| half are 30 for 15 s of each minute | 0.335 | 0.469 | 0.310 |
| half are 30 for 2 minutes in 10 | 0.552 | 0.409 | 0.409 |
| all are 0.05 for 15 s of each 2 minutes | 1.275 | 1.105 | 1.019 |

The first column also has the earlier curves, which refuse about 5% more.
