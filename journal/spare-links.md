# Sharing out a link

## The problem

Each query was paced at its reserved rate, so a reservation was also a ceiling. Under overload, Spark's links carried under 40% of their rate while queries were refused.
A query with no floor could not have read at all.

## The scheduler

`LinkScheduler` decides for one link, at its sender. A read asks only when it has bytes in hand and its last write has left, so nobody has to estimate demand.
Only the chosen column was built, but where a number is given.

| question | chosen | and not |
| --- | --- | --- |
| Rates or grants? | Grants of at most 10 ms of the link, to whoever asks. | Rates from `Spare`, as for cores. It offers no more than a query's planned need, and learns what is unused a round later. |
| How full? | Floors up to the rate, and spare up to 93% of it. | 100%. Ethernet carries 94% as payload, and the emulator 95%. Above that a queue stands in the network, which knows no floors. |
| Between two grants? | Each query has a head start of 4 ms on the next in rank. | None. On a fast link, the first is away fetching whenever the link is free, and the next takes its turns. |
| A first burst for each query? | None, since small queries have low ranks. | 64 KiB, as before. At five queries a second that is a quarter of a 10 Mbit/s link, ahead of the floors. |
| A crowd of floors? | Larger grants, so that there are at most about 10,000 a second. | One every 20 ms for each. For 2,000 floors on 10 Gbit/s, the scheduler took 1.9 cores under one lock. It now takes 0.4. |
| A link that was lowered? | Floors may use the highest rate that it is known to have had. | The new rate, which would disturb running queries, and stop them on a removed link. |
| A full relay? | A floor's read breaks one with no floor. | The old rule alone. Queries on spare can hold every slot for ever, at one each, and a floor then gets 429. |
| Workers? | They keep a fixed ceiling, and release their bytes as their speed allows. | The scheduler, which must be a link's only sender. |

Seven bugs were planted in the scheduler, one at a time, and its tests caught each.

## How a sender learns the rate

A relay has no token, and only a reader's relay sees one. So that relay reads the topology with its reader's token, and each relay tells the one before it, with each read and ten times a second.
The newest version wins. A sender that restarts has the rate again with the first request, even while the cluster is down.

The founding topology in a relay's own file may be years old. A token for relays would have needed a step in every upgrade. Passing the reader's token along would show it to every site on the route.

A route's header gained one optional field, and the report has a header of its own. All eight mixes of old and new relays on a route of three gave the right bytes:
6 MB took 8.2 to 9.0 s at its floor with any old relay, and 1.6 to 1.8 s with none.

## Reservations that bypass the relays

A Trino query reserves a link, and sends its bytes directly. Its reservation looks idle to a relay. Keeping every reservation back until its first read would be safe, but would idle the
links again whenever a query computes before it reads. So relays lend all of it, and yield to what they can measure.

`BypassBenchmark` has a direct flow at 50% of the link, a floor of 20%, and eight spare reads. Each cell is what the direct flow got of its rate, under Reno and under BBR. Alone, spare should get 73% of the link.
These ran at a load average of 110 to 240 on 32 cores, which is also the source of the false alarms.

| back off when the queue is | 200 ms buffer | 30 ms buffer | spare, with no direct flow |
| --- | --- | --- | --- |
| never | 19%, 46% | 18%, 14% | 72 to 74% |
| over 60 ms, twice in a row | 100%, 100% | 20%, 34 to 68% | 69 to 74% |
| over 15 ms, backing off in proportion | 100%, 100% | 85%, 100% | 15 to 73% |
| over 5 ms, in proportion | 100%, 100% | 100%, 100% | 0 to 52% |
| over 15 ms, three times in a row | 99%, 100% | 98%, 100% | 31 to 72% |
| over 15 ms, five times in a row | 100%, 97% | 38 to 49%, 94 to 100% | 55 to 73% |
| **over 60 ms, or 15 ms for 30 s after a report is lost behind a queue** | 100%, 99 to 100% | 18 to 100%, 100% | 23 to 74% |

With no backing off, the relay's own floor fell to 34 to 82% too. Where a floor was starved, spare sometimes read above 74%, which the last column leaves out.

A low threshold takes a busy host for a full link. A lost report tells them apart: it comes at least 200 ms late, between others that are only a little late.
That works for BBR. Reno drops so few packets that a report is seldom among them, and in two runs of nine nothing backed off. A pause can also look like a loss: on real processes at a load average
of 200 to 330, links were 72 to 92% full after some faults, where with the 60 ms rule alone they were 93% full after each.
A policer builds no queue, and is not seen at all. `spare_up_to` is the only cure for that. Comparing bytes sent with bytes received would see it, but would also take every connection that
is limited by its window, or by a slow reader, for a full link.

The first rig limited the sender's own device with `tc`. It showed no queue whatever the buffer, since Linux lets each socket put only a few packets there. The rig now has a router of its own.

## A relay's first read

In one run at a load average of about 200, two new floors started 1.7 s late. Both crossed a relay that was looking up its first lease, and in every run those two had been the latest. Its JSON parsers
were being built on an event loop. They are now built before it listens, and those two floors start with the others, after 0.3 to 0.4 s.

## Cuts and stalls

See [bytes that pile up](relay-bursts.md).
