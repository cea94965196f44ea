# Ownership that can move

**The problem.** Owners and homes were computed from the founding layout. A fenced cell's sites, links and quotas were lost
for ever, a new region could not have a cell, and a change that gave something to a fenced cell was applied with a warning.

## Moving a resource

Three designs were worked through on paper. Only the last was built, so there are no figures for the others.

| design | why not |
| --- | --- |
| Drain, then hand over | One lease that is renewed for a week holds the whole site idle for a week. |
| Keep the index, and hand over the loans | The old owner's reservations become a loan, the heir's loan becomes its own, and every term and pin must carry over. Gossip names resources by their place in the owner's list, so cells on different versions would misread each other. A lost owner hands over nothing, so a second protocol is needed anyway. |
| A new index, while the old one drains (chosen) | Loans needed no change at all. The cost: prices for that resource start afresh, views must hide the closed index, and the list grows by one for each move. |

The heir withholds an upper bound on what is in use under the old index. The bound only falls, so a late, repeated or
deposed leader's report is safe. A move stops new work on the resource for 0.8 to 1.6 s (`faults added`, 12 sites, on a machine
with a load average above 100), and a query that ran through four moves was not disturbed.

## How long a lost owner's own queries may run

Nobody else knows. Other cells know what it borrowed, but not its leases on its own sites, which can last a day.

- Have another cell log each long lease before it is granted. Then a cell that is cut off could grant none.
- Gossip the longest lease. The last one before the loss is missed, so it is a guess.
- Wait a day unless the operator says otherwise (chosen). It is safe by default, and honest about who knows.

This is the one place where an operator's word still guards the first promise for a site. I looked for a way round it: count the wait
only while the site answers the heir. That fails when the site can be reached and the fenced cell's replicas cannot, since they
go on renewing leases for the clients on their side.

## IDs

An ID's home cannot move without its history. A new `q@fra` cannot be told from a lost one, so all of them get 410, and a new ID
must look different. `@fra:3` names the cell outright, and keeps the site for routing. A generation (`@fra.2`) would need a table
in the configuration, and site names may hold dots. Naming the cell also gives clients a home during a mere outage.

## A version that was lost with its author

A cut-off cell acknowledged version 2, and was lost. Its successor made another version 2, and two cells decided one ID.

My first plan was two fixes: a range of numbers for each cell, and a leader that checks the ID against its own log. Thinking through
the case showed that to be too little. The lost cell can itself have decided the new site's ID, and the site is then added
again with another home. So a new site's IDs wait until every cell that is not fenced has logged it. A majority of cells would
not do, since a fence can leave any single one. The cost is 503 for those IDs while a cell is down.

I thought that the site itself could take work at once. Three of 12,000 fresh seeds said otherwise. In one, the lost cell had admitted a query at
its new site, and the site was added again and filled while that query ran. So new sites and links wait too. New quotas do not, since that
would stop a tenant, and a quota never counts earlier queries. In the other two, a site was added at level 0 and the level raised in the
same lost spell, so the site passed for settled. The level now rises only once every cell has the version before it. The Spin model has neither
capacity at the new site nor levels, so it could not have found these.

Acknowledging a change only after every cell has it was the other way. Then no site could be retired during an outage, which is
when it is needed.

## A cell that has gone back in time

Counting events is not enough, because a restored cell that runs on passes the count. So a cell keeps its last eight epochs, each
with its opening time and last batch, and a mark that another cell has logged must lie inside them. A cell whose replicas have all just started
waits up to 3 s for the others. Waiting for ever would be safer, but a region could then not restart during a cut.

Two faults were found in this, neither by thought:

- The simulation restored a backup from before the second cell was added. That cell knew of nobody to wait for, and ignored
  gossip from a cell that it did not know: 11 of 2,000 seeds. It now waits for as many cells as its node has addresses of.
- `faults gone-back` stopped the cell as it should, but the right disks were then refused for ever. The cell on old disks had
  elected a leader, and other nodes remembered that leader's higher term. A replica now vouches for its log only once it has served.

## A fence by mistake

With loans that lapse, the simulation fences a cell that is only cut off, and lets its holders renew. That is harmless for borrowed sites
and links. It does so only where there is no quota and the level is 1: a seed at level 0 showed the owner taking back a loan that the
cell still held, as it must where loans never lapse. Another seed showed a fenced cell answering an amendment with 503 for ever. It now says 410.

## A quota that comes back

Seeds that always lose the amending cell found one more fault, twice in 6,000. A lifted quota was lent in huge amounts. When it was put back, a query
that had been planned without it passed the ledger's check on that loan. I first blamed the standing shares, and that fix changed nothing. A lifted quota is no
longer lent.

That left a gap: a quota that was put back before its earlier loans had returned. `LateInputsTest` admitted 4 cores under a quota of 1. Planning open
bookings again when the leader takes up the topology would be too little, since a booking can be proposed behind an amendment that has yet to commit.
So the check is made as a booking is proposed, against the latest topology that has been proposed. A booking that would count against a quota, pool or budget
that its plan did not waits for that topology, and is planned again. Other bookings are not delayed.

## The models

The Spin models were written after the code, not before, and found nothing that the simulation had not. `moves.pml` holds in 45,821 states, and
`versions.pml` in 6.6 million with two edits and 47.9 million with three. Nine broken variants are rejected.

## A move, step by step

A moved resource gets a new index in the configuration. The old index stays with the old owner, takes no new work, and
drains. Running queries go on, and are renewed there.

1. The new owner starts by withholding all of the resource.
2. Once the old owner has logged the move, it reports what it still has reserved or lent. That figure only falls.
3. The new owner logs each lower figure, and uses the rest. `/v1/capacity` counts what is withheld as reserved.

So the resource takes no work for about a second. A fenced owner cannot report. Then each living cell reports its own
reservations, and the fenced cells' are taken to end after `--leases-end-in`, plus 1% and 1 s.
