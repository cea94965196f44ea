# What preemptible batch gains and costs

The aim: with 5% urgent queries in bursts and half the queries preemptible, urgent misses are at most a quarter of c850545e's with waiting, and less value is missed in all. **It is met on `lcg` and `ctc`, and missed on `alibaba` and `facebook`.**

`testing/workloads/urgent.py` draws the classes at random. Urgent queries have ten times the value, and come within 10 s of every 300. Batch has the same value as the rest, and every deadline is twice the plan. We fixed those before the first run.

| value missed %: urgent, ordinary, batch, all. Seed 1. | c850545e, waiting | floors for all | batch preemptible |
| --- | --- | --- | --- |
| `alibaba` | 0.06, 1.04, 1.08, 0.71 | 0.03, 0.87, 0.91, 0.59 | 0.06, 0.41, 3.02, 1.19 |
| `facebook` | 1.44, 5.04, 4.72, 3.65 | 0.23, 4.61, 4.42, 2.99 | 0.98, 1.99, 13.11, 5.41 |
| `lcg` | 0.07, 1.44, 1.45, 0.97 | 0.05, 0.40, 0.38, 0.27 | 0.00, 0.00, 2.46, 0.85 |
| `ctc` | 1.49, 2.41, 2.48, 2.11 | 0.00, 1.73, 1.55, 1.06 | 0.00, 0.58, 5.44, 2.04 |

Floors alone miss less in all on every trace. Making batch preemptible moves misses from ordinary queries to batch, and adds to their sum. Prices ignore preemptible work, so that it never keeps a reservation out.
An ordinary query of 700 cores is then admitted where it was refused, and starves many smaller ones. That is what the user asked for, and it pays only if batch is worth less than the rest, or can wait longer.

Urgent misses are a handful of queries. On `facebook` they were 0.15% with seed 2, and none with seed 3.

## What was tried

The commit is "Try other offers and ranks for placing preemptible work". None was kept.

| `facebook`, seed 2, one cell | missed in all | bill |
| --- | --- | --- |
| as it is: batch may pay 3% of its worth to reach spare | 4.18 | $10,187 |
| 30% | 4.26 | $10,683 |
| 30%, and it first looks for full speed | 4.15 | $10,777 |
| 10%, and it first looks for full speed at a rank 16 times worse | 4.04 | $10,815 |

Two thirds of batch's misses were admitted, and starved later. Only moving such a query could help it.
