# Stopping rigid work only for what was reserved

## The problem

Testers that were models saw rigid jobs stopped in four ways that nobody needed: for a query that was then rejected (NEW791), for two cells' queries that never overlapped (NEW792),
for another rigid job (GR6), and by a clean restart of a leader (GR7). A stop cannot be undone, yet the site made it on the same upper bound that it uses to slow work, which can be.

The bound pulls the other way: 3 s after an admission, no holder may still be allowed its cores, whatever messages are lost.

## Doubt shortens, and only knowledge stops

| option | verdict |
| --- | --- |
| Tell the site only of committed reservations. | The report after the commit can be lost, and the job would then run on beside the reservation. |
| Ask the site before each commit. | A second round trip in every admission, and the commit can still fail afterwards. |
| Cap the victims' offers at the first news of a booking. | A booking may be open for 1.5 s, and one cell's bookings may follow each other for ever. The cap would run out with nothing reserved. |
| **End each offer 2.5 s after the last moment at which the job is known to have fit.** | Chosen. Each report that says "only booked" moves that moment on, so doubt can last any time while the cell speaks. |

All were argued, and one was built. A report now says which part of it is not made. For a time T, a cell can still hold of what it had admitted by then at most the least committed figure of its reports since.
The sum over cells says whether the job fit at T. If it did not fit at any T in the last second, it is stopped. One cell's committed figure is proof by itself, and stops it at once.

- **The offers of all rigid jobs at the resource are shortened,** and not only the likely victims'. The choice of victims can change from one report to the next, and the new victim would then hold an offer that is too long.
- **A leader says how long its log has been silent.** A deposed one could otherwise go on calling a booking unmade that its successor has committed.
- **Why one second.** An offer then has 1.5 s left. A round of claims, a far site's round trip, the holder's next call and the notice that `run` needs take 1.27 s of that.
- **A silent cell's idle loan** was counted as used, and so was all of a site that had just moved. The owner now marks what it only supposes, and that stops nothing once the agent has heard from every cell.
- **A silent link** counts as booked. It gives no new spare, and stops no job.

The price: where only several cells' reservations together displace a job, the urgent query has its cores about a second later than before. That is still within the 3 s.
A leader also probes a site once more 0.4 s after a booking, if nothing else has, and every 0.2 s where rigid work runs beside its reservations.

## Grants

The site withdrew a grant for a better rank, though the holder might have been told to start. Confirming each grant in a second round would have added up to 0.5 s to each start.
It would also have let two jobs that each hold one site release and take them in step for ever. Instead the site only says that the job has lost its turn. The node that answers the holder knows whether it has said 1, and gives the grant up if not.

## Changing nodes with no leader

| option | verdict |
| --- | --- |
| The leader hands over before it stops. | Helps only a clean stop, and the handover itself can take 1.5 s. |
| The holder carries its terms to the next node. | It could forge them, and nodes share no secret. |
| Clients keep a second node warm. | Each client, and each program over plain HTTP, would have to. |
| **The terms are deposited at the agents of the site that the ID names.** | Chosen. One more entry in a message each second. |

## A guarantee within a quota

A department's paused batch filled its `max_cores`, and its dashboards were refused their own guaranteed cores (GR5).

| option | verdict |
| --- | --- |
| Give preemptible work a quota of its own. | The department could then hold twice its `max_cores`. |
| Stop the batch to take its quota back. | It throws away hours of work that only had to pause, needs a choice of victims across cells, and fails a dashboard that does not wait. A batch that reserves would still shut it out. |
| Exempt the cores that come out of a guarantee. | A query with a deadline reserves only its floor, so most of it would still count against the full part. |
| **Split the quota into a kept part for each guarantee, and the rest.** | Chosen. The batch cannot use the kept part even at night. |

## What was measured

Three cells of real processes, with round trips of 90 to 220 ms, on four cores of a busy machine. Each ran once.

| trial | before | after |
| --- | --- | --- |
| Rigid jobs alone, from other regions | 3 of 44 stopped after their start | none of 2,130 |
| Five clean restarts, under three holders | 1 job stopped | none |
| From an urgent query's admission at a far site to the job's stop | not measured | 0.22 s |

## What stands in the way

- A cell that falls silent with a booking open stops the job after a second. The site cannot tell that from a lost report of a commit, so only a weaker bound would cure it.
- An agent that has just started, or has lost its sibling, goes by the owner's guess for a silent cell.
- Reports are samples. Two cells whose every report for a second showed a short query, but never at the same moments, would still stop a job. A cell's report before each new query shows the gap, so we have not seen it.
