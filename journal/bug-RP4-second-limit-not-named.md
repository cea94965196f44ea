# RP4. The report does not name a second limit, or `max_query_usd`'s tenant

Status: open

Queries of 200 cores meet sites of 128 and a `max_cores` of 100. Only one limit is named, and no change "cut the refused value". It is the same if `max_cores` and `max_gbps` are both too low.
With a tenant's `max_query_usd` at 0.01, no tenant is named, and "No change was tried".

**Found by** a tester that was a model.

**Cause.** By reading, the obstacles are only the resources that rejections name.

**Right.** Each limit is named, with its tenant. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP4` shows it. It covers only the first case.
