# Proving that a budget's day is over

## The problem

The date on each batch ended budgets' days, and `Calendar` chose that date by a vote of the sites. It was patched for [D5](bugs/bug-D5-one-wrong-date.md), [NEW84](bugs/bug-NEW84-nearest-sites-move-the-date.md),
[NEW118](bugs/bug-NEW118-date-just-too-far-ahead.md), [NEW119](bugs/bug-NEW119-date-creeps-across-elections.md) and [NEW310](bugs/bug-NEW310-early-dates-after-an-outage.md), and had rules for ties, for minorities and for a leader that heard nobody.
[NEW216](bugs/bug-NEW216-leader-among-wrong-dates.md) and [NEW217](bugs/bug-NEW217-date-creeps-behind.md) were still open, each with a failing test.

A leader among wrong clocks sees just what a leader sees after an outage. A rule that must name one date gets one of the two wrong, and either mistake gives a day's budget out twice:
a date too late releases today's bills, and a date too early puts today's bills in yesterday.

## The design

The leader names no single date for budgets. It keeps an earliest and a latest (`DateBounds`), and logs them as `Entry.DateProven`.

- A period ends when the earliest date has passed it. A bill counts until the period of the latest date, and each later record can only bring that nearer. Carrying over needs no other rule.
- Most sites give bounds by order statistics: the date that a majority has reached, and the date that a majority has not passed. Any majority has a right site, so there are no ties. Two sites that disagree just give wide bounds.
- The record anchors the bounds on up to 8 agents' monotonic clocks. A later leader that hears one of them knows the time since, to 1%.
- An election removes the latest date. The leader puts a record ahead of any batch for which a bound falls on another day, so the ledger never bills by old bounds.
- Across cells, each use takes its safe side. An owner writes off a loan, or takes back a fenced cell's, by the earliest date. A borrower spends its whole loan, and a fence is dated, by the latest.
- Events keep one date, which lies within the bounds. The machine's own can move it only forward, to within 25 s of the earliest, so a wrong clock cannot date an event far ahead.

The ledger changes rule at its first `DateProven`, so old log tails keep their meaning (`BatchDatedSpending`). Before that it cannot carry a bill over, so the leader refuses bills while the day is in doubt.

## Options

The first four were rejected by argument, and not built.

| option | why not |
| --- | --- |
| Refuse every bill until most sites answer. | It is safe, but a region that is cut off could move no data after an election. It is kept only for the time before the first record. |
| A record that names only the day. | It cannot say that a bill may be tomorrow's, nor until when a fenced cell may have spent. |
| Believe a minority whose date is within the monotonic bounds. | The day would begin on time in a cut-off region. But a minority that is 10 minutes ahead would then give out tomorrow's budget 10 minutes early. |
| Label events by the leader's own clock while in doubt. | That is D5 again: one date far ahead spoils `usage`. |
| Log bounds at once, though no site has answered. | Built first. It logged a record that said nothing, and an existing test of a deposed leader caught that. |
| Hold planning until there is a latest date whenever leases are live. | Built first. It also held a new cell's second query, and `LargeEstateTest` and `FairnessTest` failed. Now only a leader that opens with leases or budgets waits. |
| Always clamp the carried bounds into a proof. | Built first. If the leader's clock had missed a day, as the simulation's does when time is skipped, the bounds collapsed onto the proof's earliest end, and claimed to be exact. Bounds that far out are now dropped. A smaller miss goes unnoticed, so monotonic clocks must count a suspend. |
| Let the machine's date label events whenever it is near the earliest date. | Built first. With two sites and no record yet, a machine that was two days behind set the earliest date too, and took the batches' dates back with it. `ReleasedOnce` failed 2 of 300 seeds with wrong dates. It now only moves the label forward. |

## Evidence

`WrongDates` gives up to half of the sites wrong dates, takes every cell down for up to a month, restarts none, some or all agents, and cuts the right sites off, while tenants overspend.
`BudgetsHoldByTrueTime` sums bills by the world's clock. `DaysInDoubtTest` plants two bugs that it catches: a ledger that carries no bill over, and one that ends a day by the latest date.
The first generator caught neither in 200 seeds: it ran while the last check's leases still filled every link, so its queries were refused.

## Costs

- One record every 10 s in a busy cell too, and one after each election.
- A new leader with leases or budgets plans only after its first anchored agent has answered, or 0.5 s.
- While most sites are silent, a day begins late by 1% of that time. A cut-off region used to follow its own sites at once, which is what NEW216 exploited. A slow clock adds [its own error](bugs/bug-KN25-cut-off-budget-renews-late.md).
- With no anchor and no majority, events are dated from the start of the outage.

## Not checked

The simulation has no check that a leader's doubt ends once faults do.

## How a cell knows the date

One machine's date may be wrong, so a cell keeps an earliest and a latest possible date in its log. A day ends once the earliest has passed midnight.
A bill counts in every day up to the latest. So doubt can delay a budget, but cannot give it out twice.

| what the cell's leader hears | how it knows the date | effect on budgets |
| --- | --- | --- |
| More than half of the sites. | By their agents' dates. Up to half of all sites may be wrong. | None, if most agree. If they do not, the next row applies. |
| Fewer sites, and the leader or a nearby agent has kept running. | By the time that monotonic clocks have counted since, give or take 1%. | After a day of this, the budget renews 15 to 30 minutes late, and the last bills before midnight count in both days. |
| Fewer sites, and all of those processes have restarted. | Not at all. It goes on from the last date in its log. | Tenants can spend what is left of that day. Once most sites answer, those bills count in the present day too. |

With two sites, both are needed for the first row. If one dies, the other's clocks carry the date on. A site whose date jumps by over a minute is known to be wrong, and the rest decide.

- A query that `replaces` another gets no credit for data that may have moved by the latest date.

A cell cannot carry bills over until most sites have answered it once, after its founding or an [upgrade](../docs/upgrades.md) to feature level 3. Until then, a bill
that would be made while the day is in doubt is refused as `unreachable`.
