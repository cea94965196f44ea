# Baselines for deadlines

The problem: every policy that Tollgate was compared with reserved in full, or refused. In a model, a scheduler with no admission, which
only served the smallest query first, missed fewer deadlines than our default on eight of nine traces. So the comparisons flattered us.
`replay` needed such schedulers, each as good as we could cheaply make it. [docs/placement.md](../docs/placement.md#policies) describes them.

Figures here are value missed %, on seed 2, with deadlines of twice `duration_s`. `storm` is cut to 40 minutes.

## Where they run

They could have been policies of the cell, with a floor of 0 for everything. They would then pay for probes, commits and stale gossip, which a
scheduler with no admission does not need. So they are one scheduler that sees everything at once, and they share with the cluster's replay only the planner, the
running of speeds, the rule for giving up and the scoring. The price is that they cannot model failures.

## Making each one strong

| smallest first, ranked by | facebook | ctc | lcg | storm |
| --- | --- | --- | --- | --- |
| learned time × largest share | 8.28 | 2.79 | 2.16 | 8.34 |
| planned time × largest share | 8.42 | 2.42 | 1.33 | 8.34 |
| planned time × cores | 8.96 | | | |
| largest share alone | 10.06 | | | |
| planned time × sum of shares | 7.94 | 2.41 | | 8.66 |
| the same, at the less crowded of equal bills (chosen) | 7.39 | 2.33 | | 8.32 |

We expected the learned time to beat the planned one, since users' plans in `ctc` and `lcg` are far too long. It lost there. A likely reason is that a deadline is a multiple of the
planned time, so ranking by that also serves the urgent first.

The first version missed 8.92% on seed 1 of `facebook`, where the model had 7.77. The sum of shares and the tie-break were found in looking for that gap. Many routes cost
the same, and on an idle estate the planner always took the same one. A stronger push away from crowded links missed 7.72 in place of 7.93, but
raised the bill by a further 4%, so it was no longer the lowest bill. On seed 1 the two changes took `facebook` to 7.75, moved four traces by under 0.2, and made `lcg` worse, from 1.79 to 2.02.

Giving up by the planned time, in place of the tenant's shortest run, missed 7.65 in place of 8.38 on `facebook`, whose plans are nearly right. It would drop
queries that could have ended where plans are too long. We kept the rule of Tollgate's own holders.

Planning at full speed, and more slowly only if that never fits, tied with planning at the slowest speed that ends in time. The second is simpler.

| a queue for each site | facebook | ctc | lcg | storm |
| --- | --- | --- | --- | --- |
| strict: a query that does not fit holds up those behind it, where it lacks room | 56.5 | 48.0 | 31.8 | 72.3 |
| what fits may pass (chosen) | 13.5 | 15.2 | 26.0 | 48.8 |

Fair sharing equalises each query's largest share, not its speed, so a small query gets all that it needs. Its speeds are rounded down in steps of 1%. Otherwise every arrival
would change every speed, and so write a line for each.

## Queries with no deadline

Running them on spare would count each as on time however late it ended, and the baselines would then miss nothing. Refusing the trace would leave estates where only some tenants have
deadlines with no comparison. So such a query reserves in full or is refused, as it does under Tollgate.
