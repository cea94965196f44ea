# NEW2347. The pass over old events holds decisions up where those are large

Status: fixed

Found by a tester that was a model, on real processes. With 1,000 queries of 530 KB in the history, three decisions just after level 4 took 0.7 to 3.5 s. No answer was wrong.

**Cause.** [NEW2000](bug-NEW2000-old-histories-are-compared-by-count.md)'s fix bounded a step by 500 events, and not by bytes. It decodes each whole, on the thread that applies the log.

**Fix.** A step reads backwards, and also ends once its events add up to 1 MiB by `Footprint`. That depends only on their content, so replicas with equal events end at the same one.
Replicas that end elsewhere have different events, and their digests then differ, as they should.

| option | why not |
| --- | --- |
| End a step with the store's page | Pages go by stored bytes, which depend on the release that wrote them. |
| Decode only the IDs | It would still read 265 MB in one step. |
| The leader halves the count after a slow step | The first large step would still stall. |

**Tests.** `DigestTest.oneStepDoesNotReadThirtyMegabytesOfOldEvents`. `DiskHistoryTest.agreesWithTheHistoryOnTheHeap` covers the reading.
The first case was run again on real processes. The slowest of 725 decisions took 0.04 s.

**Cost.** The pass takes longer over large events: it covers 10 MiB of `Footprint` a second. `Footprint`'s figure for an event is now part of feature level 4.
