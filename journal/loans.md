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

## The protocol

A loan is two counters that only grow: `lent`, decided in the owner's log, and `returned`, decided in the borrower's until the loan lapses. Leaders gossip only
committed totals, so lost, repeated or reordered messages do no harm. A message lists only the resources whose figures have changed since the last one that the receiver confirmed.
A new leader, a silent cell and every cell after a topology change are sent all of them.

While a resource's use keeps changing, gossip rounds it down, by at most about a sixth of what is free, and tells it again only when it leaves that band. It never rounds up, so no refusal rests on room that has been released.
Figures are exact while a query waits for a loan of the resource, and a few seconds after its last change. Gossip goes to each cell ten times a second, and at once when a query waits for it.

All that a placement lacks is asked for at once, and the owner serves requests in order. If two cells each hold part of what they need, a borrower gives way to the owner, or to an earlier borrower. The owner also lends about a fifth of its free capacity in advance, which
spares most queries a round trip, and recalls that when it is needed.

1. Every 5 s, and when a long lease has ended, the borrower asks for a new term. The request lists its pins.
2. The owner logs the request and confirms it. The borrower counts the term from when it asked.
3. The borrower logs the term, with what the nearest agents' clocks showed before it asked. Its next leader reads one of those clocks again, and so knows how much is left.
4. The borrower promises no lease beyond the term until both cells have logged its pin. That adds a round trip to a long lease's admission, renewals and end.
5. When a term runs out, the owner takes back all that is not pinned. The `loan` event then has a `lapse` number.
6. The owner lends that cell nothing more until it has logged the lapse, and expired the leases that depended on it.

When a resource [moves](../docs/cells.md#how-a-move-works), its new owner **cosigns** what is still borrowed from the old one. The borrower asks both for terms and pins, and promises only what both have granted.
It then asks the old owner not to let that loan lapse. Once that is granted, the loan is **signed over**, and needs only the new owner's terms.

[Spin models](../docs/simulation.md#spin-models) check the protocol, and [the tour](../core/README.md#a-loan) follows it through the code.

## Kinds of resource

| resource | lent ahead of need | lapses | usable while the owner is lost | after the borrower's fence, it is back |
| --- | --- | --- | --- | --- |
| a site or link | yes | yes | no | when its leases have run out |
| a tenant's guaranteed cores | no | yes | no | likewise |
| a quota | yes | all but the standing share | the standing share | likewise |
| a budget | yes | once the day or month is over, all but the standing share | all that was borrowed, and in later periods the standing share | when the day or month is over |

A site with guarantees is lent together with its guaranteed and shared cores, core for core. So a lost borrower keeps of a guarantee only what that tenant ran through it.
While queries from before a change of guarantees hold more than their pools have, the owner keeps that much back from the shared cores, and then from the guarantees that were raised last.

| cells | each other cell has, of an idle quota | the owner keeps |
| --- | --- | --- |
| 2 | half | half |
| 3 | just under half | 1% or 2 cores, whichever is more |
| 3, if the tenant has run at the owner lately | a third | a third |
| N, from 4 | 1/N | 1/N |
