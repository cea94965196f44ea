# A manual for strangers, and what it leaves out

The manual had gained a sentence for each bug, and was kept short with pronouns and private words. Denser sentences made it worse. So the pages on concepts, the API
and the clients were rewritten around what a user does and sees, and went from 16,500 words to about 12,300.

The details below were cut, since only a maintainer needs them. They are as the manual gave them at commit 46daa98a. The code's "rent" and "wall" are the manual's congestion price and surcharge.
`TimeoutPolicy`, `WaitingRules`, `ProofOfLife`, `Loan`, `LoanRule` and `Handover` describe the rest.

## The leader

A loan that has not come by then is refused as `no_capacity`, since its owner answers. A leader that hears of a later topology plans nothing until it has that one, for up to 1 s of the same 1.5 s.

If a plan throws an exception, it is tried once more on fresh prices. If that works, the prices were at fault, and are replaced.
Otherwise that query alone is rejected as `internal_error`. The leader logs the cause, and carries on.

Lease time is a counter in the log. The leader advances it five times a second by the time that has passed, but by at most 250 ms.

The node that a holder calls sends the claims of all its holders to each site four times a second, and answers from the offers that come back. An offer holds for 2.5 s
from when its claim was sent, so spare comes back even from a holder that nobody can reach.

## Planning and prices

1. Each resource's cost curve is approximated by straight segments.
2. Shortest-path searches give each input a first route and site.
3. The simplex method divides each input among its known routes. New routes are added until they could save under 5% (column generation).
4. For unsplittable work, each solution bounds the cost of the other choices of site, and the most promising is solved next.
5. If unsplittable inputs still leave their copies when only the bill counts, a tabu search tries to pack them on to those copies.
6. If the steps run out before anything fits, the work on each overflowing resource is rerouted piece by piece, under tolls that rise while it overflows.

When many small queries queue at a leader, it plans them in parallel and reserves in order. A plan is redone if earlier ones have changed its resources noticeably.

- **The rent** rises gently and exponentially with a resource's fill, and is paid for the running time. Its height follows the value refused there in about the last 90 s,
  and the traffic that met the resource nearly full in the last 8 minutes.
- **The wall** is a second exponential, steep at a site, which keeps the last cores for small queries. It is paid for about the first 30 s, and follows the value admitted in the last 12 s.

A tenant whose values are all far below the others' pays as if they were a quarter of the mean.

## Waiting

After one round of turns in which a tenant gets none, its load counts half, and after two, a third. So no tenant starves. Tenants that have weights take turns by those instead.

The hold costs others at most 30 times the query's value. The cost is the value of the queries that must end to make room (five times that on a link), plus what the hold has turned away.

Held room can still go to a query that is worth more than the hold may cost, and to waiting queries of higher value. Waiting queries of better rank may also take it,
in each cell up to as many cores as the large one needs.

The cell that owns a resource decides its hold. While a query waits for the resource, the other cells tell the owner their best waiter, and when their queries there should end.
The owner chooses one waiter, and tells every cell how much to keep free. Nothing is sent about a resource that nobody waits for.

## Deadlines

The worst run counts for at most 1.15 times the second worst, so one odd run changes little. A tenant with under eight runs reserves in full. A new leader keeps this for the 500 tenants that ran last.
Cancelled, expired and replaced queries are not counted. Once a tenant has reported `full_speed_s`, only its runs that report are.

The rank is the query's expected running time, times its largest share of any site or link, divided by its `value`. It is fixed at admission, so all sites favour the same queries.

No floor is given once full speed would be late after half of the worst overrun.
   From then on it may pay 3% of its worth above its lowest bill, to go where spare is.

A retry that comes after its deadline or wait still gets one plan, and is admitted if it fits at once.

While its cell does not answer, it keeps its spare until the lease that was last promised runs out. Spare belongs to the query, so a holder that
takes the lease over gets the same share, and never a second one.

If a site's agents cannot hear each other, only the one that the site's own cell probes serves.
An agent keeps up to 200,000 claims on its cores and links, or as many as fit in an eighth of its heap. Further queries run at their floors.
A node follows as many queries as fit in an eighth of its heap, and answers 429 to a tenant that has its share of those.

## Loans and moves

A site with guarantees is lent together with its guaranteed and shared cores, core for core. So a lost borrower keeps of a guarantee only what that tenant ran through it.
While queries from before a change of guarantees hold more than their pools have, the owner keeps that much back from the shared cores, and then from the guarantees that were raised last.

| cells | each other cell has, of an idle quota | the owner keeps |
| --- | --- | --- |
| 2 | half | half |
| 3 | just under half | 1% or 2 cores, whichever is more |
| 3, if the tenant has run at the owner in the last 5 to 10 minutes | a third | a third |
| N, from 4 | 1/N | 1/N |

A quota follows its tenant. When a cell needs more than its part, a few other cells give up half of theirs, and the query may wait for that.
The cell then keeps what it has needed for 5 to 10 minutes, so later queries do not wait. What it needed above half of the quota it keeps for 15 to 30 s.
A query in any other cell can recall what is idle.

A loan is two counters that only grow: `lent`, decided in the owner's log, and `returned`, decided in the borrower's until the loan lapses. Leaders gossip only
committed totals, so lost, repeated or reordered messages do no harm. A message lists the resources that have changed since the last one that the receiver confirmed.
A cell that does not use a quota or budget hears of its use only above half. Below that, its quote for a query of over half may be too hopeful.

All that a placement lacks is asked for at once, and the owner serves requests in order. If two cells each hold part of what they need, the later one gives way. It also lends about a fifth of its free capacity in advance, which
spares most queries a round trip, and recalls that when it is needed.

1. Every 5 s, and when a long lease has ended, the borrower asks for a new **term** of 90 s. The request lists **pins**: the amounts that longer leases need, and until when.
2. The owner logs the request and confirms it. The borrower counts the term from when it asked.
3. The borrower logs the term, with what the nearest agents' clocks showed before it asked. Its next leader reads one of those clocks again, and so knows how much is left.
4. The borrower promises no lease beyond the term until both cells have logged its pin. A new query's pin is asked for alongside its probes, and logged with its admission. A long lease's renewal, or a replacement, waits a round trip for it.
5. When a term runs out, the owner takes back all that is not pinned. The `loan` event then has a `lapse` number.
6. The owner lends that cell nothing more until it has logged the lapse, and expired the leases that depended on it.

When a resource moves, its new owner **cosigns** what is still borrowed from the old one. The borrower asks both for terms and pins, and promises only what both have granted.

An owner that has drained or been outwaited is never waited for again, however often the site moves on.

A cell that was last heard to hold nothing of its own there is not waited for either.

Topology versions jump to the next million when the cell that issues them is fenced, so no number is reused.

## Tenants

The line is shared in core-seconds. A query is charged for the time that it holds its room, and at least for its `duration_s`, up to a minute.

While a tenant waits with less than its share of a site, link or quota, some room is kept from tenants that have theirs, in every cell. That is at most one query's need and a tenth of the capacity.

- **Planning time.** Each tenant has its own queue at a leader, and the one that has had least time goes next. While the backlog is 10 to 250 ms long, tenants with over eight queries queued are served in order of arrival among themselves, so that whole batches finish. A tenant gets 429 while its queue is over 750 ms long.
- **Open requests and memory.** A tenant may hold eight times what remains free, so some is always left for others.
- **An overloaded cell.** A node still forwards the queries of tenants with under half the mean number open.

## A node's buffers

| what | limit | past it |
| --- | --- | --- |
| bodies in progress | a sixteenth of the heap (16 to 256 MiB) for those over 256 KiB, and as much for the rest. An operation in a batch counts 256 bytes more. | 429 |
| unsent answers and results | 32 MiB each for: those of renewals and releases, others up to 4 KiB, and longer ones | 429 |
| messages over 4 KiB between nodes | an eighth of the heap (at least 64 MiB) for requests, 16 MiB for records, and 32 MiB for reports | 429 |
| a tenant's reads of rejected and ended queries | 5 s behind | 429 |
| being read at a leader | 64 pages of events, 16 lists, and 4 usage reports | 429 |
| the names of all resources that have ever existed | 16 MiB, at 48 bytes each and 2 for each character | 400 |
| TLS handshakes | 200 a second for each core | refused |
| connections | 20,000, half the limit on open files, and one for each 24 KiB of heap. Each may be idle for 10 minutes. | Whoever has most loses the one that it used longest ago. |

Connections, bodies and answers
count for the token's tenant, or else for the token. Without tokens, all callers count as one.

## Clients and `run`

Java checks a node after 0.3 s,
and Python leaves it after 3 s.

All Java clients in a process share 32 TLS connections to each node.

Unless the program has its own handler, SIGTERM unwinds the main thread's blocks, and then ends the process as usual.

- When the command succeeds, `run` reports its time at full speed, from which the tenant's floors are learned.
- If `run` is frozen, the watchdog slows the command to its floor. If the watchdog is killed, so is the command.
- A paused command is resumed before it gets SIGTERM, and has full speed for its grace period.
  If `run` is killed or its login shell exits during a pause, the kernel sends the job SIGHUP, so use `nohup` for one that must outlive the shell.
