# A query was refused a smaller size

Status: open

A query is refused a smaller size if that does not fit a quota or guarantee that is newer than the query, or if its tenant's budget is spent or its `max_query_usd` was lowered.

As first found, after a quota or site was lowered, or the site drained, a query could not shrink from 40 cores to 10.

Found by a tester that was a model, on real processes.

**Cause.** A replacement was planned and checked as new work, once its predecessor's room had been given back to a resource that was over its capacity.

**Fix.** The ledger passes a claim that is no more than the line held. If a replacement is refused, it is planned again on its predecessor's room alone, at no price, and admitted if that gives something back (`Takeovers.orSmaller`).

**Test.** `ResizeTest.aQueryCanShrinkButNotGrowUnderALowerLimit`. `aQueryCanShrinkUnderALimitThatIsNewerThanItself` is expected to fail.

**Run again.** Its script holds on real processes.

A second tester, also a model, found what is still open. The fix excuses only what the old query held, and it holds nothing of a newer quota or pool. Its bill is also checked as new work, and the part that has moved is billed again.

The ordinary plan comes first, so a query still leaves a draining site if it can. It is still refused at a site whose live workers are too few for what would run, on a retired site or removed link, and where a site has both moved and been lowered.
