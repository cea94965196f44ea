# Cost that follows use: 300 sites, 24 cells and 10,000 tenants

## The problem

A leader paid for every resource, used or not. Each gossip listed all the resources of both cells, each request for a term listed every quota, each batch copied every total,
and every leader probed every site and link each second. Over 1,000 tenants were refused. With that limit lifted, an idle leader of the target estate sent 5.2 MB a second.

The aims were under 100 kB a second when idle, and loans under a tenth of the log in steady use. The first is met. The second is met with 3 and 10 cells, and missed with 24 at the rate that I could run, a twentieth of the target.

## How it was measured

```sh
testing/benchmarks/run scale.Growth 300,24,10000,0 100,10,1000,200   # sites, cells, tenants, queries a second in each cell
```

It runs the real leaders and ledgers in virtual time, and encodes messages and records as a node does. Each tenant has two quotas. Their rates follow Zipf's law, and one query in ten reads at a site anywhere.
Figures are for the mean leader and one second. They leave out Raft, TCP and TLS.

Counts and bytes repeat exactly. **CPU times are of single runs on three cores of a very busy machine, and varied twofold.** They include the virtual network and agents.

## Idle curves

Each pair is before, then after.

| sites | cells | tenants | gossip, kB | probes, kB | echoes | CPU, ms | heap, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 3 | 10 | 20, 2.9 | 6.6, 2.7 | 60, 60 | 3, 3 | 6, 6 |
| 100 | 3 | 10 | 70, 3.0 | 94, 26 | 1,171, 398 | 14, 10 | 7, 7 |
| 300 | 3 | 10 | 166, 3.1 | 280, 74 | 3,208, 965 | 23, 12 | 9, 10 |
| 300 | 10 | 10 | 257, 14 | 200, 26 | 2,978, 387 | 19, 10 | 5, 5 |
| 300 | 24 | 10 | 339, 39 | 182, 14 | 2,971, 243 | 31, 10 | 4, 4 |
| 300 | 24 | 1,000 | 812, 40 | 182, 14 | 2,971, 243 | 34, 11 | 7, 7 |
| 300 | 24 | 10,000 | 5,001, 41 | 182, 14 | 2,971, 243 | 152, 11 | 32, 30 |

Gossip now grows only with cells, at ten messages of about 170 bytes a second to each. Probes grow with the sites that a cell owns. Memory still grows with tenants, by 1.3 kB for each limit.

On real processes, with 3 sites, 3 cells and 10,000 tenants of four limits each, a leader's sockets sent 9 to 11 kB a second, Raft included, and a follower's 3.

## Under load

200 queries a second in each cell, in the 30 s after the first minute. All were admitted.

| sites | cells | tenants | gossip, kB | loans' share of the records | of the log's bytes | p99 wait, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 3 | 1,000 | 1,939, 63 | 17%, 2.7% | 26%, 2.5% | 126, 122 |
| 100 | 10 | 1,000 | 5,445, 575 | 82%, 7.3% | 74%, 5.7% | 256, 242 |

The second figures are of f4608bbc, before gossip was packed. CPU fell from 60 to 46 ms, and from 271 to 111.

At 300 sites, 24 cells and 10,000 tenants, the old code did not get through its first minute in the time that I had. In that minute, with every quota and float still moving for the first time,
the final code sent 1,323 kB of gossip a second and took 225 ms of CPU. Loans were 42% of the records and 28% of the bytes, and the p99 wait was 408 ms.
In the next 30 s it sent 1,469 kB, and **loans were still 24% of the records and 16% of the bytes.** I did not find out how many of them were of quotas, and how many of sites and links.

## Each change by itself

| change | commit | gain |
| --- | --- | --- |
| Gossip of changes, and implied shares | 975cb79f | Idle at 100 sites, 10 cells and 1,000 tenants: gossip from 564 to 57 kB, and the log from 9.3 to 0.8 kB. |
| A quota follows its tenant | f4608bbc | The same estate in its first minute of load: loan records from 1,777 to 72 a second. An election moves no quota, where it moved all that the cell owned. |
| Paged totals and shared frozen states | 8c8ab2b6 | Not measured by itself. A batch copied 16 bytes for each resource, and now copies the pages that it changed. |
| Resting probes | 79ce7836 | Idle at the target: echoes from 2,971 to 243. |
| Packed gossip and probes | 57edc9b0 | A gossip with no changes, from 620 to about 160 bytes. |
| No sweep of quotas for prices and budgets | | Idle at the target: from 30 to 11 ms, though the first run had a profiler on. |

## Gossip

| option | verdict |
| --- | --- |
| List only the lines that are not zero | Every quota has a standing loan, so none is zero. Not built. |
| Send each change once, and everything now and then | A lost grant waits for the next whole table, which costs what it did. Not built. |
| **List all that has changed since the last message that the receiver confirmed** | Chosen. Any message may still be lost, and only the latest counts. A line is repeated for a round trip. |

The receiver puts the whole table back together, so the loans' rules did not change. Nor did the Spin models: in them the network may deliver any total that was ever told, or none.
A new leader can use another cell's gossip only after a round trip, where it took one way.

The danger is a figure that changes without its line being marked. `GossipAddsUp` compares what a receiver holds with a table that the sender works out afresh. Checking every message took 15% of the simulation's time, so at first it checked one in four. Later, on a busy machine with Java's first compiler alone, seeds 5 to 66 took 43.4 s of CPU with every message checked, against 42.1 s. So it now checks them all.
My first planted bug, receipts for messages that never came, was never caught, because it does no harm: a receiver drops a message that builds on one that it lacks.

**Standing shares** are implied by a flag in the request, which the owner accepts only under its own version of the topology. When it takes up a version that lowers a share, it lists the difference as a pin, since a cut-off borrower
still relies on the old share. Without that, `LoansCoverPromises` fails in `AbsentCellTest`. When a version raises a share, a lost borrower keeps up to the new half.

## Quotas

I expected gossip to be the whole problem. But with ten cells, loans were four fifths of the log under load. All borrowers had one level, so each query that moved it made every other cell return or borrow a little.
And a new owner's first offer had a level of zero, so each election had every share returned and lent again.

Now each cell has a level of its own, from its peaks. As few cells as possible give way, by half of their part each, and the quota stays for 5 to 10 minutes.
The price is that a cell which the tenant does not use may have only half of its share when the owner is lost. I rejected, on paper, keeping whatever a cell happens to hold:
what passes through the owner on its way to a borrower would stick there, and more would be recalled without end.

[W29](bugs/bug-W29-cut-off-owner-of-a-quota.md) and [G2](bugs/bug-G2-many-limited-tenants.md) are still open.

## Probes

A query waits for its own probes as before, so the fourth promise is untouched. Only the patrol changed. What a cell neither owns nor uses cannot go wholly unprobed:

- The date is proven by what most sites have said in the last 10 s. So a round of the sites takes at most 8 s.
- The eight nearest agents' clocks carry terms over to the next leader. They never rest.
- A first query would find a dead site only by waiting for it. So owners name their ailing sites and links, and the others then probe those.

## Checks

The simulation passed 300 seeds from 69,000,001 at the commit that packs gossip, and 1,500 from 69,100,001 on the final code. `testing/upgrade/check` passed.

## What is left

- Under load, each site's use and price still go to every cell, since any may plan there. So gossip and CPU for each query grow with cells.
- Connections still grow as replicas times nodes. Followers keep theirs open for a quick [failover](failover.md), and agents are the witnesses of every cell.
- Guarantees are gossiped to all cells, and a change at a site walks all its pools. Thousands of guarantees were not measured.
- The 12 processes of the real cluster above took 94 s to come up on three busy cores. Founding logs about two loans in each cell for every quota.
- A local cluster with a WAN still leaves out the connections between unlinked agents beyond 64 sites.

**The question for real machines:** does the whole estate hold 100,000 decisions a second, with loans under a tenth of the log, when the busiest leader's site is destroyed at the peak? [It does not](three-hundred-sites.md).
