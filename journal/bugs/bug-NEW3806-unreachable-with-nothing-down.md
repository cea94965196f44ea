# NEW3806. At 300 sites under full load, about 1 query in 10,000 is `unreachable` with nothing down

Status: fixed

Two [runs on real machines](../where-the-time-goes.md) with no fault refused 623 and 915 of 7.5 million queries for that reason, warm-up included. A run of an earlier build refused about 70.

Their causes are not known, since `bench` kept neither the messages nor the times. It now keeps a sample, as `load.unreachable` in its report.

**A later run,** of db2e5b9b, refused 45 of 7.5 million, all after 1.5 to 1.7 s. Leads moved at seconds 14, 32, 48 and 72.

| refusals | the message | since NEW3840 was fixed |
| --- | --- | --- |
| 32 | "The room is with another cell". Most came in the 8 s before a lead moved, so a slow lender is likely. | Only if one placement waited the whole 1.5 s. |
| 9 | "A site, link or cell that the placement needs" | The same. |
| 4 | "r22s10>... does not answer", of one agent with one core, in the warm-up | They get a last plan. |

The sample does not show how many of the 41 had the whole time, and the fix has not run on real machines.

**Cause.** A model found it in those runs. Something that answers, but slowly, never counts as silent, so plans kept choosing it. When a booking had waited 1.5 s, that was its query's reason, with no plan that left the slow part out.
A 429 in its place would never have ended, since the retry is placed in the same way.

**Fix.** A booking that has waited 0.75 s notes what it still lacks in its query's `Latecomers`: sites, links, whole lenders, and recalls. If the query fits without all of them, it is booked there, with 0.75 s or more.
If not, the booking keeps the rest of its time, and the same is asked again at its end. Only then is the query `unreachable`. After four plans it gets 429.

`DeadSiteTest.aLateSiteRefusesOnlyAQueryThatCannotDoWithoutIt` and `LateInputsTest.aQueryIsPlacedWithoutALenderThatIsLate` show it. It was not reproduced on real processes.

| option | verdict |
| --- | --- |
| Plan again only when the 1.5 s are over | Not built. Every such decision would come after more than 2 s. |
| The leader remembers what was late, for all queries | Not built. It needs a rule for forgetting, and a refusal could rest on what has recovered. |

**What it costs.** Up to two more plans on the leader's thread for each late booking, and none while the leader itself has stalled. A query may get a dearer placement than the one that would have come a moment later.
One whose first three placements are all late takes 2.3 s or more, where it used to be refused.

**All the ways** to that reason, for a query that may not wait. Each can happen while every node runs, if one is late enough. A leader that has itself stalled gives none of them.

| the message | when | in the stand-in |
| --- | --- | --- |
| "The site X is not answering, and the query cannot do without it", or the link | X has left a probe unanswered for 0.5 s, and is still silent 1 s after the query came. | Agents that pause for 0.7 s or more cause it. |
| "X does not answer" | The same, for a shrink, or for a query whose placement met the silence, and which needs a silent site. | Also for queries that fitted elsewhere, which was [NEW3840](bug-NEW3840-unreachable-though-it-fits.md). |
| "The cell that owns X does not answer" | It needs a loan from a cell that has sent nothing for 0.5 s, and still has not 1 s after the query came. | One lead that moves with a gap of 1.5 s: 34 at 300 sites, and 5 at 100. |
| "A site, link or cell that the placement needs did not answer in time" | A proof has not come in 1.5 s, though nothing counts as silent, and no plan does without it. | Only with less time than that, which was NEW3840. |
| "The room is with another cell, and did not get here in time" | A loan has not come in 1.5 s from cells that answer, and no plan does without them. | Never seen. |
| "The rest of X is with a cell that does not answer in time" | It lacks room, and figures from after it came have taken over 1 s, or a silent cell holds some. | Never seen. |
| "The budget ..." | Too few sites agree on the date. | Never seen. |

With short stalls of the agents alone (`stolen=0.2`), the stand-in refuses none. Nor does it with leaders that pause for 0.4 to 0.7 s, even on a full estate. It has no cold code and no TLS handshakes.

So one move of a lead explains dozens in the stand-in, and not hundreds. An agent that stands still for a second does explain hundreds: one site's pauses refused 351. The manual calls such a site down.
