# NEW3806. At 300 sites under full load, about 1 query in 10,000 is `unreachable` with nothing down

Status: open

Two [runs on real machines](../where-the-time-goes.md) with no fault refused 623 and 915 of 7.5 million queries for that reason, warm-up included. A run of an earlier build refused about 70.

Their causes are not known, since `bench` kept neither the messages nor the times. It now keeps a sample, as `load.unreachable` in its report.

**A later run,** of db2e5b9b, refused 45 of 7.5 million, all after 1.5 to 1.7 s. Leads moved at seconds 14, 32, 48 and 72.

| refusals | the message | since NEW3840 was fixed |
| --- | --- | --- |
| 32 | "The room is with another cell". Most came in the 8 s before a lead moved, so a slow lender is likely. | Only if one placement waited the whole 1.5 s. |
| 9 | "A site, link or cell that the placement needs" | The same. |
| 4 | "r22s10>... does not answer", of one agent with one core, in the warm-up | They get a last plan. |

The sample does not show how many of the 41 had the whole time, and the fix has not run on real machines.

**What is still open.** No promise is broken, and the message is true: something that the placement needed took 1.5 s. But [the model](../../docs/model.md) says that the query needs it, and another placement might have done.
A 429 in its place would never end for a query that does need a site or lender which stays slow. Telling the two apart takes a plan without what was late, which has not been built.

**All the ways** to that reason, for a query that may not wait. Each can happen while every node runs, if one is late enough. A leader that has itself stalled gives none of them.

| the message | when | in the stand-in |
| --- | --- | --- |
| "The site X is not answering, and the query cannot do without it", or the link | X has left a probe unanswered for 0.5 s, and is still silent 1 s after the query came. | Agents that pause for 0.7 s or more cause it. |
| "X does not answer" | The same, for a shrink, or for a query whose placement met the silence, and which needs a silent site. | Also for queries that fitted elsewhere, which was [NEW3840](bug-NEW3840-unreachable-though-it-fits.md). |
| "The cell that owns X does not answer" | It needs a loan from a cell that has sent nothing for 0.5 s, and still has not 1 s after the query came. | One lead that moves with a gap of 1.5 s: 34 at 300 sites, and 5 at 100. |
| "A site, link or cell that the placement needs did not answer in time" | A proof has not come in 1.5 s, though nothing counts as silent. | Only with less time than that, which was NEW3840. |
| "The room is with another cell, and did not get here in time" | A loan has not come in 1.5 s from cells that answer. Less time used to count too. | Never seen. |
| "The rest of X is with a cell that does not answer in time" | It lacks room, and figures from after it came have taken over 1 s, or a silent cell holds some. | Never seen. |
| "The budget ..." | Too few sites agree on the date. | Never seen. |

With short stalls of the agents alone (`stolen=0.2`), the stand-in refuses none. Nor does it with leaders that pause for 0.4 to 0.7 s, even on a full estate. It has no cold code and no TLS handshakes.

So one move of a lead explains dozens in the stand-in, and not hundreds. An agent that stands still for a second does explain hundreds: one site's pauses refused 351. The manual calls such a site down.
