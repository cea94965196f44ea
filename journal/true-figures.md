# Figures that a trace can bear

## The problem

The tools that people use to decide on servers and budgets gave figures that looked exact and were false. Each was found by trying a small trace whose answer was known:

- `what-if --max-cores` rebuilt the tenant from four of its ten fields, so its budget vanished and the refusals with it.
- A replay skipped idle hours without moving the wall clock, so six nights of seven were refused by a daily budget.
- The report made "$1,040 more a month" of one 5-cent transfer, and called a share of value a share of queries.
- It knew three kinds of obstacle. A budget was printed as cores, and idle guarantees were blamed on the site.
- `advise` found no table in Spark's history.

Looking for their kind found more. The hindsight bound ignored `default_max_wait_s`, so a real replay could beat it. Mean fills came from samples, and none was taken in skipped
hours. `advise` squeezed the lulls out of a trace, which put every night on one day's budget. A tenant that `what-if` gave a quota left all the limits of `*`.

## The calendar

| option | result |
| --- | --- |
| `import` writes Unix times as `at_s` | No new field. But `load` would wait 56 years for the first query, and `--lose fra@600` would change its meaning. Not built. |
| A flag for the start date | Every command needs it, and forgetting it is silent. Not built. |
| **An optional `time` on each line** | Chosen. It survives `tail` and `grep`, which a header would not. |

The skip now falls in the middle of the idle hour, since cells need a few seconds of the new day to release yesterday's bills. The cluster's own clock runs exactly as before, so a trace without budgets gets the same decisions.

Samples of a long trace cannot keep a budget's meaning: a tenth of the queries never spends it. Scaling the budgets by the share kept was considered, and dropped as a second approximation. An estate with budgets is replayed whole, which is slower.

## Waits

A trace's end gives waiting queries an empty estate. One query of 10 cores and 15 s arrives each second, at random, at a site of 100 cores. No wait can take refusals below a third.

| queries | no wait | 60 s wait, but not past the last arrival |
| --- | --- | --- |
| 700 | 40.4% | 33.3% |
| 12,000 | 41.0% | 33.2% |

A least length for the trace would not have been enough by itself: if 5% is refused, a trace twenty times the wait can drain all of it after its end. That was argued, not measured.
`what-if` does not cut waits, since a user may be asking about one burst. It counts the queries that got in after the end.

## The size of a remedy

A fixed 25% more servers was lost in the noise at a site a hundred times too small, and the report then said that no larger site helps. Sizing by the peak of held and refused demand cures that,
but overshoots: it gave 43 servers for the site above, whose mean demand is 15. Our first answer was to try both, and it still chose 43, since 25% gained under half as much. The smaller trial is now the geometric mean of today's size and the peak.
That costs about eight more replays.

With values over four decades, a few queries make up most of the refused value. On 12 minutes of `whales`, settings of `admission_usd` from 1 to 1,000 gave 0.20 to 0.29% in no order. So the least gain now grows with how few
refusals carry the value. We expected that to drop a faster link which cut the refused value by 29% while it refused more queries. It did not, and the report shows both figures.

## A month

Scaling by the span between the first and last arrival made $160 of fourteen nights at $5. Adding the longest gap to the span gives $150. The limits of 23 hours and a tenth are judgement, not fitted.

## Resized queries

A trace has one demand for each query. Keeping each resize as a line is true to the load, but then the tally, the bound and `load` must all follow chains, and the rest of a refused query must not arrive.
We fold a chain into one line. The cost is that a replay does not see a query's other sizes, such as a Spark output that outgrew its estimate.
