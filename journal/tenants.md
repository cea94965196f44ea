# Tenants that cannot hurt each other

## The problem

One tenant's wide queries made another's wait 1.2 s and get 429, and one tenant's 50,000 waiting queries took every slot of a node. Load was shed in eight
places, and none knew whose load it was. An operator could cap a tenant, but promise it nothing.

## One rule for shedding

| option | verdict |
| --- | --- |
| A fixed share for each tenant | The number of tenants is not known, and one alone should have nearly all. |
| Evict the heaviest tenant's requests when full | Fairest, but every pool would need a way to take back what it had accepted. |
| **A tenant may hold eight times what it leaves free** | One comparison, no eviction, and a newcomer always finds some room. Switches share their buffers so. |

These were argued, not measured. The rule guards a node's slots, and the leader's inbox and memory. The node's throttle keeps its own test of when a cell is behind, and asks only who is heavy.
Bodies, connections and pages of events are still bounded without regard to tenants, so 20,000 connections that each hold one waiting query still fill a node.

Planning time is a rate, so it has fair queueing instead. The cost of a plan could be guessed from its inputs, counted in the solver's steps, or timed. A guess
can be gamed, and the steps leave out prices and a cold compiler, so it is timed. The core has no clock: the stopwatch is injected, and stands still in virtual time.

## Guaranteed cores

| option | verdict |
| --- | --- |
| The owner holds back what the tenant is not using | It knows other cells' use only from gossip, and no promise may rest on that. |
| A quota of "everyone but this tenant" | Right for one guarantee. With k at a site it needs one for each subset. |
| Pools, with the ledger choosing which to draw on | It could take what the leader had set aside for a later query, or was handing back. |
| **Pools, with the leader's choice in the record** | The ledger checks it like any claim, and loans make it exact. |

**The first version let a guaranteed tenant get one query in place of two**, with 12 cells racing. One cell was lent the last of the pool and another the last of the site, over and over.
A booking now asks for the site only once it holds its pools. That costs a second round trip when neither is on hand.

## Budgets

A bill is a claim that is released by the calendar, not with its lease. Dividing a budget evenly among cells would be simpler, but a tenant that uses one cell would get a third of it.
A sliding window on lease time would need no date, but operators budget by the month, and lease time stands still in an idle cell.

A budget's loans never lapse, since the borrower may have spent them. A fence does take them back, which is a known gap.
With budgets too in the random estates, 50 of 1,500 seeds failed, all on the check that a move or fence takes effect within minutes. The check was wrong.
It wanted an heir to withhold nothing, but a budget's heir must withhold what was spent before the move until the period ends. It now allows just that much, by the living
cells' books, and still nothing of any other resource. Seeds 2,001 to 3,000 had 21 failures before that change and none after it, and the 2,000 odd seeds up to 6,000 passed.

The odd seeds above 2,000 now have guarantees and budgets, unless founded at level 0. The lower ones are drawn as before, since the planted bugs are sought there. `AllCapacityReturns`
asks for a site less other tenants' guarantees. The random runs do not check the sum of the bills: only `TenantPromisesTest` does.

## Proof of life on a large estate

Each probed link delayed the next round by 0.1 ms, and every link was refreshed each second. At 150 fully meshed sites that paused probing for 2.2 s, and healthy sites timed out.
Routine probes now have an allowance for each sweep, and only queries' probes set the pace. At 1,000 sites and 20,000 links a replay refused nothing, with a median wait of 56 ms.
The price is that a dead link which no query uses can go unnoticed for 20 s there. A query that uses it still probes it.

## Speed

Three alternating runs against bf2e603 on 32 cores whose host was busy: `bench peak` on one cell of three replicas, timed for 4 or 5 s.

| run | bf2e603 | 2038af6 |
| --- | --- | --- |
| `--load 3.5`, decisions a second | 25,900, 26,500 and 29,900, with 10 to 14% refused | 30,500, 34,300 and 44,400, with 5 to 10% refused |
| all fits | 35,000, no result, and 53,200 | 31,200, 32,100 and 48,900 |
| `bench backlog`, once, with each commit's default replicas | 0.41 s | 0.79 s |
| `testing/benchmarks/noisy_neighbour.py 500`, once: the light tenant | 16% got 429, p95 819 ms | none, p95 29 ms |

The contested rate is 1.3 times as high, though fewer than the intended fifth were refused. **Where all fits, it is about a tenth slower.** In a one-thread
harness the leader's own time for a query rose from 4.3 to about 6 µs, spread over several new tables of live queries. Planning fallen drafts side by side again cut
the contested time from about 15 to 11 µs. The flood did not saturate the new leader, so that row shows cheaper plans more than fairness. `FairnessTest` and `NoisyNeighbourIT` saturate it.

## The thresholds for 429

- **Planning time.** Each tenant has its own queue at a leader, and the one that has had least time goes next. A tenant gets 429 once a query of its own has queued for 750 ms,
  if its queue alone takes that long to plan, or holds at least 500 inputs and half the mean. Once all queues hold over 2,500 inputs, half the mean is enough.
- **Open requests and memory.** A tenant may hold eight times what remains free, so some is always left for others.
- **An [overloaded](../docs/performance.md#overload) cell.** A node still forwards the queries of tenants with under half the mean number open, and until 1,000 are open, of those with under 200.
  If more tenants have queries open than the cell answers in a second, and at least 500, any of them can get 429.
