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

## Cut at feature level 5

A second pass took these out of the manual. Where they differ from the sections above, they are the later.

### A refusal's last 1.5 s

From the end of `max_wait_s`, or of its tenant's `default_max_wait_s`, a query has 1.5 s for all this, so its decision comes within 2 s, if its caller [keeps asking](../docs/waiting.md#keep-asking). A refusal is final at `max_wait_s`,
except in these cases, which come out of the same 1.5 s:

| refusal | it waits | because |
| --- | --- | --- |
| Something has just fallen silent. | up to 1 s | It may be a hiccup or an election. |
| The leader is new. | until it has led for 0.8 s | The completions that the election held up are still arriving. |
| A resource or quota is full, and another cell's queries hold some of it. | up to 1 s | News of a release may be on its way. |
| A site seems to have less free than the tenant's guarantee there. | up to 0.75 s | The site's figure may be older than the guarantee's. |
| A budget is spent, and the day has just begun. | up to 0.75 s | Yesterday's bills go once every cell has begun the day. |

A query is rejected for lack of room only on figures that the other cells sent after it arrived. If it would fit in what a late or silent cell holds,
or its loan has not come in time, it is `unreachable`. If its placements keep falling through, as when other cells take the room first, and it still fits at the end, it gets 429 and stays undecided. A leader that hears of a later topology
plans nothing until it has that one, for up to 1 s of the same 1.5 s.

Once planning would take a tenth of the leader's thread, other threads do it, against a copy of the room. The leader checks that each plan still fits, and books it.
A leader with 500 admissions a second or more, whose sites are far apart, also lets its inputs gather for up to 4 ms, and commits half as often. On a LAN it never does.

Securing tries at most four plans, but for lost races with other cells.

### Early probes, tours and hubs

On an estate of up to 16 sites, an agent that is 25 ms or more from its leader starts **early probes** for a query whose data is in another cell, while it forwards the query. They count for that query alone. It does so for up to 10 queries a second.
A busy leader sends probes on **tours**: agents pass one along up to 24 nearby sites, and the last answers for all. That adds at most about 50 ms to a wait. If a tour is lost, each of its sites and links is probed by itself.
On a large estate, a cell of up to 32 sites that are a few milliseconds apart has a **hub**: the agent at the last of its replica sites that answers. Busy leaders send the hub what they need there.
It probes for all of them in one round, which begins after their requests came, so a link is crossed once and not once for each cell. What a hub fails to reach is probed without it for a while.
Between queries, each cell watches its own sites and links closely, and names the failing ones in gossip. It seldom probes those of others that it does not use.

### A new leader

It has [rehearsed](../docs/node.md) a leader's code. It keeps the cell's loans and the rest of their terms, and takes its prices, [bounds on the date](../docs/tenants.md#when-a-budget-renews) and what each tenant runs from the log. A leader logs those bounds every 10 s.

### Subgraphs

With 48 sites or more, a query is first planned in its **subgraph**: its copies, their neighbours, and routes from them to the result's site, to joined inputs and to cheap cores.
Those routes come from shortest-path trees that a cell's planners share, and reprice every few seconds. The plan itself uses present prices and room, so an old tree can only make a placement dearer.

No query is refused on its subgraph alone. Either a cut or the prices prove that the rest of the estate would not help, or the whole graph is searched.

### What each feature level added

| level | release | what it adds |
| --- | --- | --- |
| 0 | 0.1.0 | |
| 1 | 0.2.0 | [Lapsing loans](../docs/loans.md), `replaces`, [new cells and moves](../docs/cells.md), and most limits for tenants. |
| 2 | 0.3.0 | A lease can be [resumed](../docs/api.md#taking-a-lease-over), and a replaced query keeps its room. Loans outlive a change of leader or owner, and loans of budgets end with their period. |
| 3 | 0.4.0 | Every message names its recipient. A replaced or resumed lease ends only when its holder says so, a caller ends it [under no name](../docs/api.md#ending-under-a-name), or its time runs out. A budget's day ends only by a logged proof of the date. Records can carry deadlines. |
| 4 | 0.5.0 | A line of replacements counts once on a standing share. A moved resource's loans are signed over to its new owner, and a replacement that borrows no more keeps its pin. A lease of 0.2.0 gets its bill. Only a query's holder can end it by name. The ledger keeps a digest of its events, and a replaced query's figures. Versions jump after an override. |
| 5 | this one | The history is kept in segments, and can move to an [archive](../docs/archive.md). Deadlines, preemption, nested tenants, over 1,000 tenants, limits on runs, usage by label, standbys and restored cells. A named holder keeps its room through another caller's ending. Messages and the log are packed, and gossip lists only what has changed. |

A checkpoint from before level 4 does not say exactly how much of a quota's [standing share](../docs/loans.md#standing-shares-of-a-quota) was in use, if a replaced query still had its room. So for a lease that nearly filled the share,
the old data may not show whether it outlasted a lapse of the loan. Every logged admission is kept, unless the old leader went on to admit or reject that ID again.

After a [restore](../docs/runbook.md#backup-and-restore), versions jump by ten billion or more, so that no number is used twice. Below feature level 4 they first jump by about half a million. No change is possible before that, which takes an answer from every cell that is not fenced.

### `run` and daemons

On Linux, every daemon that the command starts becomes a child of `run`, and also inherits a mark in its unused limit on file locks (`ulimit -x`).
If its process already has children, as after `work & exec tollgate run`, or is a container's first, `run` goes on in a child, to which that process passes its signals. So others' daemons are left alone.

### Workers

The agent asks its kernel about each worker's connection before it answers a probe, so a dead worker stops counting even when the agent is overloaded.
A worker that has not heard from `load` for 1 s slows it to its reserved speed. Unlike relays, workers use no spare bandwidth beyond the speed that a query is given.

### A new authority

A node replaces each `mesh` connection that bears an old certificate, and opens the new one first.

### The fault tests

| to test | run |
| --- | --- |
| a little of everything | `tour`, `mix`, `mix-five` |
| lost nodes, sites and regions | `leaders`, `agents`, `blackout`, `restarts`, `site-crashes`, `each-site`, `two-sites`, `standbys`, `lost-region` |
| network cuts | `one-way`, `deaf-leader`, `region`, `continent` |
| old, empty and torn disks | `disks`, `disks-five`, `five-replicas`, `gone-back` |
| slow machines, full disks and damaged files | `slow-disks`, `sick-leaders`, `starved-leader`, `full-disks`, `damaged-files` |
| an [archive](../docs/archive.md) that fails | `archive`, and from the repository's root `archive-s3`, which runs SeaweedFS |
| wrong clocks | `clock-jumps`, `clock-rates` |
| loans | `grab`, `lowered`, `lost-borrower`, `cut-borrower`, `lost-quota` |
| lost and new cells | `fence`, `rebuilt`, `restored`, `added`, `moved-again` |
| what a holder was promised | `unheard`, `moved-shrink`, `lapsed-lease`, `paused-owner` |
| budgets, quotas and guarantees | `tenants`, `lost-spender`, `paused-budget`, `cut-quota`, `paused-pool`, `far-pool` |
| floors and spare | `spare`, `borrowing` |
| waits and recovery times | `calm`, `calm-regions`, `peak`, `failover` |
| overload | `overload`, `flood`, `busy-leader`, `busy-site`, `busy-stop` |

`tour`, `disks`, `slow-disks`, `damaged-files`, `clock-rates`, `grab` and `mix` always use three replicas, so that the cells have none to spare. `./mvnw verify` runs `tour` on six sites.

The clients send a faster version of the `day` [workload](../docs/workloads.md), which fills the estate in seconds. They abandon leases, cancel early, send
duplicates, and call deposed and cut-off nodes too. In `tenants` they also have budgets and guarantees, and replace running queries. Every scenario ends with the same checks:

1. Nothing stays reserved.
2. Every ID is read again, and submitted again if it has no decision.
3. One query can take the whole of each site and link, but for guarantees, from another cell and from its owner.
4. The audit finds no violation, and one release for each admission.
