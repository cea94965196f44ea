# How cells share capacity

## The problem

A query's home cell places work on other cells' sites and links. Deciders that act on each other's stale figures
overbook, and a fixed split of every resource refuses far more, since demand moves. Loans with two growing counters are
safe whatever the network does. What was open was how to ask for them, how to learn that one will not come, and how much
to keep idle.

## Commands, or facts

The first sketch had three messages: ask, grant or refuse, and recall. Each needed a sequence number, so that a borrower
could tell a refusal of this ask from one of the last. Under steady traffic a new ask replaces the old one before the
owner has finished with it, so a refusal might never be sent. It was dropped on paper.

What was built has no commands. The borrower states its need; the owner states what the others use and what may be kept
idle. A borrower sees by itself that a loan cannot come: its claim is more than the capacity less the others' use. A
recall is an allowance of zero. Only the latest message matters, so there is nothing to resend or to match up.

Two details came from thinking about two cells that each want 60% of one link:

- A recall takes only what is above a borrower's stated need. Otherwise two partial loans are recalled for each other for ever.
- Loans are settled after planning, not before. Otherwise a cell whose loan fell short returns the part that came, plans
  again on what is left, and asks for that very part.

## Floats

The guess was that floats would matter most for the slowest 1%, since a loan on demand costs the owner's commit on top of
the round trip. They hardly do. These are replays of the first 60,000 queries of the reference `day`, seed 2:

| floats, as a share of what is free | 3 cells: refused, p50, p99 | 12 cells: refused, p50, p99 |
| --- | --- | --- |
| none | 1.102%, 126 ms, 309 ms | 1.137%, 148 ms, 322 ms |
| 5% | 1.098%, 126 ms, 308 ms | 1.140%, 144 ms, 322 ms |
| 20% (chosen) | 1.100%, 124 ms, 306 ms | 1.130%, 128 ms, 320 ms |
| 50% | 1.097%, 124 ms, 306 ms | 1.135%, 124 ms, 305 ms |

The slowest queries already wait for a probe to the farthest site, and a loan from a cell's central leader fits inside
that. Floats help the median once there are many cells, spare the logs two records for most foreign claims, and let a cell
carry on while an owner elects a leader. Their cost is that a cut strands them. A fifth gets most of the gain, and a half
would strand two and a half times as much for 4 ms. The variants differ only in `Lender.FLOAT_SHARE`.

## Taking back what a lost cell holds

This was the first release's choice. [lapsing-loans.md](lapsing-loans.md) replaced it.

Loans that lapse would return it without an operator, but only if a cut-off borrower also stopped renewing leases that
rest on them. An election in the owner's cell would then end other cells' running queries. So loans never lapse, and an
operator fences a cell that is gone.

A fence must outwait the cell's leases, which may last a day. Waiting a day always would be safe but useless. So a
borrower may rest a lease on a loan only up to a length that the owner has logged: 60 s unless it asks for more, which
costs the first such query a round trip. The fence waits that long. The length only grows, so one day-long lease makes
every later fence of that cell slow. That is the price of not tracking foreign leases one by one.

## A lowered capacity

A site was lowered from 960 cores to 416 while its owner held 500 and a borrower 300. The owner fell silent, the
borrower's query ended, and its next leader put 300 cores on the idle loan: 800 of 416. Both ledgers' checks passed, since
the old capacity was still in force. Only the gossiped figure of the others' use had stood in the way, and a new leader
has none. Two borrowers that each saw the other as idle could do the same with no election.

Making the new leader wait for that figure would have cured the first order of events only. Now the owner says which of
its resources are still over a lowered capacity, and a loan takes new work only after its owner has said, under the
version that lowered it or a later one, that it is not. That fact cannot go stale within a version. The doubt begins when
a topology is proposed, not when it commits, since an admission can follow it in one batch. A cell that skips a version
doubts every loan: the version that it missed may have raised what this one lowers.

A cell that hears nobody cannot know that a site was closed. So an owner's sites and links take no new work after 5 s of
its silence, which leaves floats their use during an election.

## Quotas

A tenant's quota has to hold across cells. A share for each cell has the fault of a fixed split, and gossiped totals
overshoot. Making the quota a resource with an owner needed no new protocol. Its weakness is that a quota whose owner is
silent can be used only up to the floats.

## What the simulation found

The first version had six faults, all from inputs that came late. [simulation.md](simulation.md) has them. None was in the
two counters.
