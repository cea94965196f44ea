# A query was refused a smaller size

Status: fixed

After a quota or site was lowered, or the site drained, a query could not shrink from 40 cores to 10.

Found by a tester that was a model, on real processes.

**Cause.** A replacement was planned and checked as new work, once its predecessor's room had been given back to a resource that was over its capacity.

**What failed.** The first fix excused only the claims that the old query had. A second tester, also a model, showed that it has none on a newer quota or guarantee, and that caps still applied.

**Fix.** A shrink is a kind of admission of its own (`Shrink`). It keeps a part of the old lease's claims, under the same indexes, and takes nothing else. So it needs no loan, and no limit can stand in its way. It inherits the old lease's pin and standing shares, so it also works while the owner is silent, and at a site that has both moved and been lowered. The ordinary plan comes first, so a query still leaves a draining site, and comes under new limits, if it can. The event says `shrinks`, and the audit checks that it did.

**Test.** `ResizeTest`, `SimulationTest.soDoSeedsWhoseQueriesShrink`, and the audit's `TenantsTest.onlyAShrinkIsExcusedFromANewerQuota`.

**Run again.** The first script holds on real processes. Of the second tester's eight cases, six are admitted. The other two resubmit the whole of a transfer that has been running, on a budget with nothing left. They are still refused, and admitted once they name only the data that is left. That script insists on the other cure, which cannot be had: each replacement has its own allowance at the relays, so a tenant could move any amount by giving back a millicore at a time, and budgets are promised to be exact. The refusal now says what to do.

**Still refused,** since other promises say so: on a retired site or removed link, and where the live workers are too few. A query that was admitted below feature level 2 has no record of its bill, so it is excused only if its replacement has none.

**A lead, reproduced.** An unheard replacement with a long `duration_s` kept its bill's credit while the old holder moved the data. Its credit now runs down at the old rate until the holder has heard (`ResizeTest.aSlowReplacementThatIsNotHeardOfKeepsNoCreditForDataThatTheOldQueryMoves`).

**Checks made strict.** `NeverOverbooked` and `ReleasedOnce` allow a replaced query's room only until its holder has heard (`Lines`). The audit books what a replacement keeps with a former owner by the event's `carried`, where it used to excuse the largest size of the whole line.
