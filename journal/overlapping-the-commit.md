# Overlapping the forward, the probe and the commit

## The problem

Over the WAN a query goes to its leader, then its probes go out and back, and then its admission is committed. That took a median of 133 ms and a p99 of 350. The aim was 105 and 330.
**The median is missed, and no design that keeps the promises can meet it on these placements. The p99 is now 332.**

## How it was measured

Three replays of `day`, with seeds 1 to 3, ten minutes, 2,000 queries a minute, a load of 1 and five replicas, gave 56,000 waits. They include the answer's way back, and no CPU time.
Designs that were not built are estimated from the topology's delays, on the same placements.

| design | median, ms | p99, ms | verdict |
| --- | --- | --- | --- |
| in order | 133 | 350 | |
| **early probes for distant queries, replayed** | **133** | **332** | Built. |
| early probes for every query | 127 | 332 | Not built: about seven times the probes' messages. |
| the leader answers on its own echo and a provisional record | 105 | 315 | Breaks a promise. |
| replicas vote on the echoes | 129 | 338 | Safe, and not built. |
| votes, and early probes for every query | 125 | 315 | The same. |
| those, with the votes sent straight to the caller | 120 | 309 | A bound. As modelled it is unsafe. |

## Committing while the probe is out

`testing/spin/overlap` has the model. The leader logs a provisional record, and sends the probe at the same time.

If it answers once the record is committed and its own echo is in, then only it knows of that echo. Take two runs in which it is then lost, and the site is silent:

1. The site answered before it fell silent, and the client was told of the admission.
2. The site never answered, and the client was told nothing.

The heir finds the same log in both. Spin rejects each of its choices. To admit is a guess in the second run, and to reject changes an answered decision in the first. To ask again leaves that decision unreadable for as long as the site is silent.
Holding the evidence at the site does not help, since it is the one that is silent.

So **the evidence must reach most replicas before the answer.** The least that this can cost is for echoes to go to every replica, which stores a vote once it has both the record and the echo.
The leader answers on a majority, and an heir reads the votes of its electors. That holds with three replicas and with five, in 1.7 million states. Spin rejects seven planted bugs, among them a vote that is kept only in memory, one that is cast after an election, and a read of the provisional record.

But it gains 4 ms of the 28. A vote must still travel from the site to a follower and on to the leader, which saves time only where the follower lies on the way. For that it needs five times the echoes,
a second synced store outside Raft with its own rules for old disks, and provisional records in every read and event. Counting the followers' acknowledgements as votes would need no store, but Raft acknowledges in order, so every record would wait for the farthest probe before it.

The last row starts the probe when the client calls, and sends the evidence straight through a majority to the caller. Nothing that keeps the second and fourth promises can be quicker, unless replicas or placements move.

## Early probes

The called agent sends probes that answer to the leader, under a random ticket that the query carries too. The leader counts them for that query alone, and still sends its own.

- Their age is bounded by a stamp from the leader's last probe of that agent's site, which may be 400 ms old at the booking. So a request that was held up on its way cannot use them.
- The agent has no placement, so it probes every site and link outside the home cell: 89 messages, where a query's own take about 16.
- So it does that only if the leader is 25 ms or more away and an input has no copy in the home cell. That is 11% of `day`'s queries, and nearly all of the gain at the p99. Probes' messages rise by about 60%.
- It stops at 10 such queries a second, and above 16 sites. **A busy or large estate gains nothing.** Nor does a client that calls a replica.

The replays' own p99s, which leave out the way back, fell from 320, 326 and 326 ms to 306, 309 and 306. Refused value changed by under 0.02 points, and the bills by about 1%. The later build had other changes too.

`NoGuessing` counts such an echo only for the very query that the agent had when it sent the probe, and takes its age from the true time of sending. 150 seeds from 14,500,100 passed, with 39,853 early echoes.
On real processes with an emulated WAN, three agents sent them and the audit passed. That run was cold and on four cores, so it shows no gain, and `bench wan` was not run on a quiet machine.
