# Shares as running sums

## The problem

One weight or one guarantee made every plan ([BK2](bugs/bug-BK2-one-weight-or-guarantee-cuts-a-cell.md)) and every new claim ([BK1](bugs/bug-BK1-one-weight-or-guarantee-stops-all-spare.md)) divide the spare among all tenants.
A cell of 5,000 tenants decided about 6 queries a second, and an agent with 8,000 claims granted nothing.

## One tenant's part, for a plan

A plan needs only what one tenant would get if it wanted everything. At each level of the tree that is its weight times a water level, which a search finds among siblings sorted by want over weight. `WantTree` keeps them so, in a treap with sums (`SumTree`).

Loans fit the same tree. Filling by weight with one amount and then another equals filling with both at once. So what a subtree lacks is its wants less its idle guarantees, a plain sum, and a loan is found from the top down.

| option | verdict |
| --- | --- |
| Remember the figure for one plan only | Dropped on paper. One division of 5,000 tenants for each plan still bounds a cell near 100 decisions a second. |
| Keep a division between plans, and renew it each tick | Dropped on paper. A tenant that is new has no part in it, and a burst is admitted on one stale figure. |
| Running sums | Chosen. It is exact, and `WantTreeTest` compares it with dividing afresh. |

At 500 queries a second, 10,000 of 10,000 were decided within 2 s, with a weight and with a guarantee. The tester had seen 90 and 229.

## All parts, at an agent

An offer also needs what better ranks use beyond their tenants' parts. That was a list, recounted from each change on. Now each share has two figures, covered and beyond, in one `SumTree` of all shares and one of its tenant's.

One claim can move every tenant's part, so divisions are paced by an allowance of visits. Up to 256 tenants are divided among at least once a tick, and any number once in five ticks, which is one visit for each claim heard.
Two things cannot wait for that. A tenant that wants more has its own part worked out, as at the leader. And when the spare shrinks all parts shrink with it, or the 3 s for taking spare back would not hold. Replays are not paced.

An agent that is behind skips claims that have waited 0.5 s, and answers running rigid work first. Reservations keep their place in the queue: one that overtook a job's ending would stop another job for nothing.

CPU time of `SiteSpare` alone, in three runs on a busy shared host. The site is full, its 10,000 nested tenants are drawn unevenly, and every claim is heard four times a second.

| claims | new claims a second | weights and guarantees | cores before | cores now |
| --- | --- | --- | --- | --- |
| 8,000 | 300 | yes | one second of traffic did not end in 60 s | 0.15 |
| 8,000 | 300 | no | 0.13 to 0.15 | 0.11 |
| 40,000 | 8,000 | yes | not run | 1.0 |
| 200,000 | 300 | no | 3.4 to 3.6 | 3.2 to 3.4 |
| 200,000 | 8,000 | yes | not run | 4.0 to 4.4 |

After a restart, the first round of 200,000 claims with weights takes 3.5 s. The heap for a claim has grown by about 70 bytes.

## Repeating claims

With 40,000 queries asking for speeds on four cores, the nodes were busy with repeated claims. A third of a core at the agent went to collecting garbage, since each round replaced map entries and kept decoded IDs.
Both ends now copy an offer into fields. A node with over 2,000 claims also lets one skip every other round, if it can slow and its last two offers were the same.
Holders had 130,000 core-seconds in 25 s before, and over 400,000 after. The two changes were not measured apart.

## What still stands in the way

- **One core keeps up with about 50,000 contested claims, not 200,000,** or twice that if they skip rounds, and before decoding. An offer costs 4 to 5 µs at that size, and the profile is flat: a third is the walks up the two trees, and a quarter is sorting and finding the claims. Most of it is probably cache misses. The claims that an agent cannot answer run at their floors.
- **The protocol repeats everything.** Only sending changes, and renewing all offers with one message, would remove the cost for each live query. It needs a new message, and a way for a restarted agent to ask for all claims.
- **A query that has spare reads its lease from its leader every 1.75 s.** For 40,000 queries that is 23,000 reads a second.
