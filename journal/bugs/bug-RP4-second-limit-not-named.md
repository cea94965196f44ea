# RP4. The report does not name a second limit, or `max_query_usd`'s tenant

Status: fixed

Queries of 200 cores meet sites of 128 and a `max_cores` of 100. Only one limit is named, and no change "cut the refused value". It is the same if `max_cores` and `max_gbps` are both too low.
With a tenant's `max_query_usd` at 0.01, no tenant is named, and "No change was tried".

**Found by** a tester that was a model.

**Cause.** By reading, the obstacles are only the resources that rejections name.

**Fix.** The report looks at what still refuses queries once every named obstacle is removed. A limit that would refuse a query even on an idle estate joins the obstacles, and a change of them all is replayed, up to three times over.
`max_query_usd` and `max_lease_s` are obstacles too, under their tenant's name. A rejection does not give the bill that would do, so the trial removes the limit.

**Cost.** Up to three more replays, one after another.

**Test.** `TrueFiguresTest.aLimitThatHidesBehindAnotherIsNamedAndCured` and `aCapOnEachQuerysBillIsNamedWithItsTenant`.
