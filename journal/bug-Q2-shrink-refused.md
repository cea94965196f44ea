# A query was refused a smaller size

Status: fixed

After a quota or site was lowered, or the site drained, a query could not shrink from 40 cores to 10.

Found by a tester that was a model, on real processes.

**Cause.** A replacement was planned and checked as new work, once its predecessor's room had been given back to a resource that was over its capacity.

**Fix.** The ledger passes a claim that is no more than the line held. If a replacement is refused, it is planned again on its predecessor's room alone, at no price, and admitted if that gives something back (`Takeovers.orSmaller`).

**Test.** `ResizeTest.aQueryCanShrinkButNotGrowUnderALowerLimit`.

**Run again.** Its script holds on real processes.

The ordinary plan comes first, so a query still leaves a draining site if it can. It is still refused at a site whose live workers are too few for what would run, on a retired site or removed link, and where a site has both moved and been lowered.
