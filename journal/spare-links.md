# Sharing out a link

## The problem

Each query was paced at its reserved rate, so a reservation was also a ceiling: a read with 1% of an idle route reserved got 1% of it.
A query with no floor could not have read at all.

Commit a727598 had solved this, and was never released. Since then the relay had gained its own cure for [bursts after a cut](bugs/bug-SP13-burst-after-cut.md),
with receipts that the last release, c850545e, sends and expects. a727598 cures the same fault with beats on connections of their own.

## Which design

Only the last row was built for this tree. The others were argued.

| design | why not |
| --- | --- |
| a727598 as it was: one scheduler grants floors and spare, and beats give the link credit | It deletes the receipts, so a link with c850545e at one end would burst after a cut again. Every floor would depend on new code, and on one lock. |
| The same, with receipts kept for old neighbours | Two mechanisms for one fault. |
| Rates from `Spare`, as for cores | It offers no more than a query's planned need, and learns what is unused a round later. |
| **Floors keep their own pacers and windows. The link's scheduler is told what they send, and grants the rest by rank.** | Chosen. No bug in spare can hold a floor's turn up, and `spare_up_to: 0` gives the old rates. |

The price is that no link's rate holds floors back, as before. The ledger keeps their sum under the rate, and each may still send its first 64 KiB at once. Spare pays for that.

A chunk waits for its floor and for spare at once. The old pacer booked a chunk's time when it began to wait. A read that spare then served would have left a debt behind,
and many short reads would have starved their own floor. So `FloorLine` takes from the pacer only when a chunk's turn has come.

**Cuts.** The flow's `Window` serves for the whole link as well. It counts all bytes, and stops only spare ones. So beats and credit were not needed.

**Stalls.** That window forgets a stalled read, so that it holds up no other. Each stalled read could then leave a window of the whole link's rate in its socket.
So, as in a727598, the receiver holds 1 MiB of each read, and spare goes no further past what it has passed on, or twice what moved in the last round trip.
That count travels among the receipts, negated. A sender of c850545e reads it as a receipt for nothing.

## Kept from a727598

The figures in this section are from that build. Its benchmark of direct traffic was not brought over, and they were not measured again.

| question | chosen | and not |
| --- | --- | --- |
| Rates or grants? | Grants of at most 10 ms of the link, to whoever has bytes in hand. Nobody estimates demand. | Rates. |
| How full? | Spare up to 93% of the rate. | 100%. Ethernet carries 94% as payload. Above that a queue stands in the network, which knows no floors. |
| Between two grants? | Each query has a head start of 4 ms on the next in rank. | None. On a fast link, the first is away fetching whenever the link is free, and the next takes its turns. |
| A full relay? | A floor's read breaks one with no floor. | The old rule alone. Queries on spare could hold every slot, and a floor would get 429. |
| How does a sender learn the rate? | The reader's relay reads the topology with its reader's token, and each relay tells the one before it. | The founding topology may be years old. A token for relays needs a step in every upgrade. Passing the reader's token on shows it to every site. |

A Trino query reserves a link and sends its bytes directly, so its reservation looks idle. Keeping every reservation back until its first read would idle the links
whenever a query computes before it reads. So relays lend all of it, and yield to the queue that they can measure.
With a direct flow at 50% of the link, a floor of 20% and eight spare reads, the direct flow got this much of its rate, under Reno and under BBR. The load average was 110 to 240.

| back off when the queue is | 200 ms buffer | 30 ms buffer | spare, with no direct flow (73% is all) |
| --- | --- | --- | --- |
| never | 19%, 46% | 18%, 14% | 72 to 74% |
| over 60 ms, twice in a row | 100%, 100% | 20%, 34 to 68% | 69 to 74% |
| over 15 ms, backing off in proportion | 100%, 100% | 85%, 100% | 15 to 73% |
| over 5 ms, in proportion | 100%, 100% | 100%, 100% | 0 to 52% |
| over 15 ms, five times in a row | 100%, 97% | 38 to 49%, 94 to 100% | 55 to 73% |
| **over 60 ms, or 15 ms for 30 s after a report is lost behind a queue** | 100%, 99 to 100% | 18 to 100%, 100% | 23 to 74% |

A low threshold takes a busy host for a full link. A policer builds no queue, and is not seen at all. `spare_up_to` is the only cure for that.

## Measured

One read had 1% of two emulated links of 40 Mbit/s reserved, each with a round trip of 40 ms. The cluster was of real processes on 4 of 32 cores, and its relays were swapped between runs.
**The machine was busy,** at a load average of 31 to 56. Each figure is the share of the route that the read got from its second 2 on, and every byte was compared.

| relays | share of the idle route |
| --- | --- |
| all of c850545e, three runs | 1.0%, 1.0%, 1.0% |
| all of this build, three runs between those | 92.9%, 92.8%, 92.9% |
| each of the six mixes of the two, one run each | 1.0% |

`SpareLinksTrialIT` fills two links with floors and spare, on a wire ten times as fast as the topology says. Through a cut, a pause and a kill, its first run had no link more than 0.03 s ahead of its rate.
It samples every 50 ms, so it can miss a shorter burst. It asserts that each healthy floor goes on, and not how fast.

| planted bug | caught by |
| --- | --- |
| Spare ignores the link's window and the receiver's room | `BurstsTest`, the stalled read of `SharedLinksTest`, and the trial, at 0.88 s ahead |
| A floor is never asked | `SharedLinksTest.aPartialFloorIsServedThoughItGetsNoSpare` |
| Floors are not counted against spare | Not by `RelayTest`, in one run on a machine too busy to reach the link's rate. |

The top speed of a relay was not timed again. Each write and each receipt now also takes the link's locks.
