# A path of their own for renewals and endings

## The problem

One cell had three replicas of one core each, and could decide about 7,000 queries a second. At 50,000 a second with `max_wait_s`, it decided next to none, and all 30 holders lost their leases ([OV1](bugs/bug-OV1-flood-stops-renewals.md)).
At 12,000 a second, where the bug was found, renewals now only got some 503s, since the leader had become faster. Separately, waiting queries filled a node's room for bodies, and 500 of 500 leases expired ([OV2](bugs/bug-OV2-waiters-take-the-renewals-room.md)).

A renewal shared six queues with the flood.

| queue | now |
| --- | --- |
| the Java client's one thread, and its connections | It takes up 1,000 submits between looks at its timers and sockets, new ones before retries. One connection is kept free for renewals. |
| a node's event loop | It parses bodies in slices of 4 ms. Those about leases have their own slice, and callers take turns. |
| a node's room for bodies, and its open requests | Leases have their own. A glance at a batch's text chooses its room, and parsing corrects that. |
| the connection to the leader | Once 200 calls are open, all but known leases and the cell's own business move to a second one. A request whose caller has gone is dropped at the head of the queue. |
| the leader's inbox | Past one turn's worth, it is sorted: renewals of live leases, other requests about them, and the rest. Owners take turns. |
| the log | It is first in, first out. Past 20,000 entries it takes only requests about leases, and past 40,000 no request. |

## The options

These were weighed by reading. Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| How does a node tell a waiting query from a backlog? | It asks with a short timeout first, and again after the 202. | Time passes in the leader's queue too, so a backlog would pass for waiters. |
| | A later query's answer shows that this one was taken. | It shows nothing if all wait. |
| | **The leader says so, in one small message.** | The query counts for the throttle until then. It needs level 5. |
| Who moves to a new connection? | Renewals. | After an election they would wait for a handshake. |
| | Nobody, but renewals go first on the one connection. | The kernel's buffers hold megabytes, which nothing can pass. |
| | **The flood.** | Gossip, probes and health checks are freed too, and a calm node dials nothing. |
| How does a node tell a healthy renewal from a flood of unknown IDs? | By the ID's owner. | Without tokens, all may have one. |
| | By a window on the requests under way. | Endings that wait for a silent lender would fill it. |
| | **An answer that shows a held lease gives its ID one pass.** | Passes are a lossy table of 4 MiB at most. A renewal without one is throttled only while many are in vain, so holders that move after a node's death are not. |

An ending or a renewal whose caller has hung up is still sent, since it does some good.

## Measured

All runs were on four cores of a virtual machine whose other 28 were busy, with a load average of 30 to 70. So the figures are rough, and nearly all are of one run.

`bin/tollgate faults flood`: three replicas share one core, without the optimizing compiler. 300 holders with leases of 10 s use the flood's own clients and tenant. The flood is ten times the peak for 20 s, with `max_wait_s`, and its clients retry.

| | before | the node's and leader's changes, and the client's turns | new submits before retries too |
| --- | --- | --- | --- |
| peak, a second | 4,557 | 4,828 | 4,201 |
| holders that ran through it | 0 | 300 | 300 |
| decided in the flood, a second | 362 | 2,219 | 2,683 |
| waits are normal after | over 12 s | over 12 s | 3.5 s |
| median wait from 5 s after it | 35.8 s, none answered | 14.9 s | 0.38 s |
| holders that ran through 4 million renewals of unknown IDs | (none left) | 300 | 300 |

All three audits were clean. Two earlier runs took the peak as `faults overload` does, got 1,600, and then decided 3,000 and 3,400 in the flood. That was only five times the real peak, so the scenario now presses the cell to find it.

A script sent other floods for 12 to 15 s each, without retries, to such a cell with heaps of 512 MB and agents of 256 MB. It had no tokens and no WAN. Beside them, 606 leases were renewed twice a second, singly and in batches of 200.

| flood, a second | answered a second | slowest renewal, s |
| --- | --- | --- |
| 50,000 submits, in batches of 100 | 4,665 | 0.95 |
| with `max_wait_s`, in batches of 5,000 | 4,403 | 0.78 |
| 23,000 single ones, on 9,000 connections | 5,194 | 0.67 |
| 50,000 that do not fit, and wait | 2,592 told to wait | 0.29 |
| 50,000, with an fsync of 300 ms, and of 1 s | 2,709, and 2,604 | 1.7, and 2.0 |
| 50,000 of 10,000 tenants | 506, and 4,509 with the bound on tenants | 1.7, and 0.99 |
| 50,000, each of a new tenant | 26, and 5,240 | 1.3, and 0.94 |
| 150,000 renewals of unknown IDs | 18,939 | 0.79 |
| the same, each of a new owner | 571, and 22,783 | 9.8, and 1.8 |
| 100,000 cancellations of unknown IDs | 8,633, and 14,890 | 1.9, and 0.59 once batches of endings had their own share of the room |
| 3,000 submits of 82 inputs each | 658 | 0.78 |
| 100,000 reads of unknown IDs | 16,992 | 0.47 |

A Java client sent itself 150,000 submits a second for 12 s. The least that was left of a promise of 6 s, renewed at 4, was 1.1 and 2.0 s without its turns, and 2.4 and 3.0 s with them.
The Python client needed no change, since each call has a connection of its own: it kept 12 leases of 4 s beside 500 threads that submitted.
The other changes were not measured one by one.

## Wrong guesses

- That the throttle's fairness was safe. It spared every tenant that had little open, so a flood under many names passed whole ([NEW3360](bugs/bug-NEW3360-flood-under-many-names.md)).
- That one queue in the client would do. New submits then stood behind the flood's retries, and undid the node's work.
- The old throttle counted a timeout as an answer, so a stalled cell seemed to keep its speed.

## What stands in the way

- With retrying clients the cell decided 64% of its peak in the flood, and not all of it. Its core was full: 50% the leader, and 23% each follower. Floods without retries or completions lost nothing. I have not found where the rest goes.
- Among thousands of flooding tenants, a light one was refused three times in four. Nothing that a node keeps tells them apart.
- Without tokens, a flood of batches of renewals shares its room and turns with every other batch of renewals. One got 429 for 1.8 s.
- A holder that floods its own leases with renewals gets 429 for those that have no pass.
- A node that hears the leader refuse a tenant refuses it for 90 ms itself. That is meant for hundreds of nodes, each with too little open to notice a flood. Its gain there is not measured, and the leader still decodes each query that it refuses.
