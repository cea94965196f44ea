# A relay moved far more than was declared

Status: fixed

A query that declared 0.01 GB in 0.1 s could read at that rate for the whole of a long lease, and its budget saw none of it.

**Found by** a tester that was a model.

**Cause.** A relay limited only the rate.

**Fix.** Each query has an allowance on each link and to each site, and gets 402 past it. [The relay's entry](../relay.md#too-many-bytes) has the options, and [broken reads](../relay-broken-reads.md) a first version that refused honest retries.

**Cost.** An engine that understates `gb` by over a quarter now fails, where it was slow. The route's header has new optional fields, and a relay asks for each query once.

**Tests.** `AllowanceTest`, `ResumedReadsTest`, `FlowTest` and `RelayIT`. By its steps: the release moved 100 MB before the script stopped, and now 10 MB are followed by 402.
