# Reports, advice, replays and imports in detail

The [manual](../docs/reports.md) says what a user needs. This has the rules behind its figures.

## The replay report

```sh
bin/tollgate workload day --minutes 30 --out day
bin/tollgate replay --topology day/topology.json --trace day/trace.jsonl --report report.html
```

The report is one self-contained HTML file. It compares Tollgate's refusals, admitted work and bill with the [policy](../docs/placement.md#policies)
that is most like yours (`--today`, by default `local`). Where queries differ in `value`, it gives both the share of queries and the share of value that is refused.

It names the causes of refusals, and replays a change for each of the six worst obstacles. The three that cut the refused value most are shown, and of two that cut it equally, the cheaper first.
Each change is replayed on the whole trace, so `what-if` gives the same figures for the same edit.

| obstacle | change |
| --- | --- |
| A site, link, quota or budget | Room for the peak of what it held and refused, plus a quarter if queries competed for it. A smaller step is shown too, if it gains at least half as much. A budget is sized only if the trace covers 23 hours. |
| A tenant's `max_query_usd` or `max_lease_s` | The limit is removed. |
| Idle cores that are guaranteed to other tenants | Each guarantee is lowered to the most that its tenant used, or to half of that. |
| Any that passes with time | A 60 s wait, if the trace covers ten minutes. Queries that get in only after the last arrival do not count towards its rank. The report gives the refusals both ways, and the delay. |

If no change helps alone, it tries the enlargements together. If queries are then too large for another limit, it names that too, and tries them all. A gain counts as chance if it is under 3% of the refused value, or under the square root of the sum of the refused values' squares.
More than halving the refused value always counts.

A report runs up to 28 replays, most of them side by side, with the trace in memory. If that takes too long, give it fewer days of the trace.

## With deadlines

If any query has a [deadline](../docs/deadlines.md), the report counts misses: queries that are refused, give up or end late. One that gives up pays for the share of its work that it had done.
The report then compares Tollgate with the schedulers that have no admission, and takes `fair` for today.
In `advise`, and in the JSON of `what-if`'s month, a miss counts as refused.

## Figures for a month

Bills are those of the trace. They are scaled to 30 days only if the trace covers 23 hours, and no one transfer or pause is over a tenth of it.

A month's bill keeps to each tenant's [budgets](../docs/tenants.md#quotas-and-budgets), here and in `what-if` and `advise`. For example, a day costs a tenant $100, and its `max_monthly_usd` is 1,000.
Its month then costs $1,000, not $3,000, and two thirds of its queries that cost money count as refused. That share is an estimate: it is lower if some of them could run for free elsewhere.
The report names the budget, and tries a higher one.

## The hindsight bound

```sh
bin/tollgate bound --topology day/topology.json --trace day/trace.jsonl
```

No scheduler can refuse less of the trace's value than this, even if it knows every query and its real running time in advance. The command also
prints what 1% more of each site or link would gain. Confirm that with `what-if`, since a real policy may gain more or less.

The bound is a Lagrangian relaxation, with a price for each resource in each slot of time. It respects copies, residency, groups, replacements and waits, with tenants' default waits. But it may admit
part of a query, ignores bills and tenants' other limits, and keeps to capacity only on average over a slot. So the best real schedule may refuse more, and the
distance to the bound overstates what is left to win.

With [deadlines](../docs/deadlines.md), a query that would end late counts as refused. One that can slow may pause at any moment, and even change its sites.

More `--rounds` or a shorter `--slot-s` tighten it. `--delay-s 2` also covers a scheduler that uses the 2 s allowed for a decision.

## From a running cluster

```sh
bin/tollgate advise --url URL --catalog catalog.json --disk-gb 50000 --out copies.json --catalog-out new.json
```

This reads the cluster's topology and its last day of queries. `history --out trace.jsonl` saves those queries for `replay` and `what-if`. In that trace, a query arrives when it was decided, and a refused one has used up its wait, and runs for its `duration_s`.
A query that was resized or moved has a line for each admission, which replaces the one before and counts as a query. If a replay makes one wait, the later ones come as much later. A query that began before `--from` joins at its next resize, with only the data for which that was billed. A refused resize has a line too. It waits only until the next resize, which replaces it if a replay has admitted it.
`runs_s` leaves out the messages and commits that a replay adds. A replay founds its cells anew, so an ID such as `q@b:1` becomes `q=1@b`, and a line's IDs get one `@SITE` if their homes would differ. A key that would pass 200 characters then ends in a digest.

For [Spark](../docs/spark.md), name each folder as a table in the catalog, and give its `days`, since Spark's reads need a whole copy.

To apply the advice, fill the new copies, give the router `new.json`, and only then delete what is no longer needed. Tollgate does not reserve bandwidth
for keeping copies current, which takes at most a quarter of a link. So subtract `upkeep_gbps` from the links in the cluster's topology, but give `advise` and `what-if` the full speeds.

## The advice

- `copies`: each one's `table`, `site`, `days`, `route` for new data, and `effect`. All respect `allowed_sites`.
- `dropped`: existing copies that are no longer worth their disk. Those that are read today stay, if they fit beside the chosen ones and do better. If the catalog's copies fit the disk and do better than those found, they all stay.
- `today`, `predicted`: the share of value and of queries refused, work, and the bill, without and with the advice. Unless the trace [bears a month](../docs/reports.md#figures-for-a-month), as `bears_month` says, the shares and the printed bill (`usd_over_trace`) are the trace's own, and the file's monthly figures only serve to compare.
  A trace of 23 hours or more that begins and ends where one of its pauses would recur, by the day or the week, is taken to repeat after that pause. So two nights' jobs stand for two days.
  With [deadlines](../docs/deadlines.md), a query that gives up or ends late counts as refused.
- `fitted`: the result on the very reads that the copies were chosen for, which is too optimistic.

## How it chooses

It replays the trace, and works out what each possible copy would have saved at the prices of the moment. It fills the disks greedily by saving per GB,
less the cost of filling and updating the copy. Copies change prices, so it does this three times.

A long trace is cut to slices of ten minutes from all hours and days, unless tenants have budgets, and a note says so. If the slices are wrong about a tenth of the bytes read from each table,
a trace of up to a few hundred thousand queries is replayed whole instead, which takes longer. So is one in which queries of over five minutes, or resizes across slices, have a twentieth of the bytes or the work. A larger one of that kind is refused. A copy whose reads the slices miss stays whole, if it fits.

`predicted` is cross-validated: each quarter of the trace is replayed with copies chosen from the other three. That cannot show a slow drift in traffic, so run `advise` again each month.

## What is modelled

A message takes half the round trip of the quickest route. A commit takes the leader's round trip to its nearest majority, plus 1 ms.
A query's client is at its `@SITE`, or else its `result_site`. Days and months pass by the trace's [calendar](../docs/model.md#trace). Budgets are unspent at the start.
Planning and queueing for CPU take no time, so measure [throughput](../docs/performance.md) on a real cluster.

A replay's own running time grows with the trace and with the square of the number of cells. Unless there are losses, the cells run on up to five threads. The output does not depend on that.

## Rows and cells

Cells are separated by commas, semicolons, tabs or bars (`|`). A whole file is read one way: either quotes enclose cells, as in RFC 4180,
or quotes are plain text and each line is a row, as in the output of Slurm's `sacct` and of database shells.

| the file | how its quotes are read |
| --- | --- |
| Has a quoted name in its header, or commas or semicolons between cells | They enclose cells. |
| Has tabs or bars, and a quote that RFC 4180 forbids, as in `"lake"."orders"` | They are text. If the file also has a cell such as `"x"`, it is refused. |
| Has tabs or bars otherwise | They enclose cells, so `"x"` is `x`. |

Unless the header is quoted, a file is refused if a pair of quotes may have joined separate cells: the pair spans lines that each look like a
whole row, or holds the tab or bar that separates cells. Say which way is right with `--quotes enclose` or `--quotes text`. For `sacct`, always use `--quotes text`.
The option applies only to logs. In a catalog or a list of teams, quote a name in the header.

A row with more cells than the header is unreadable, even if the extra cells are empty. A row may leave out its last empty cells, except
with bars or where quotes are text. If any row is unreadable, `import` writes nothing, unless you give `--skip-bad-rows`.

Slurm's steps, such as `71.batch` and `71.0`, are left out, since the job counts them. So are jobs whose start is `None` or `Unknown`, and jobs that have neither an end nor a duration yet.
`import` prints how many rows it left out for each reason.
