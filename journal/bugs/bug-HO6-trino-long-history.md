# HO6. After many long statements, the Trino router shuts out a healthy cluster

Status: fixed

Statements of 900,000 characters run until Trino's list of ended queries takes over 5 s. Then one statement is posted and never followed. From then on, every statement that needs that cluster gets HTTP 400. Trino keeps its history for 15 minutes.

**Found by** a tester that was a model, on real processes.

**Cause.** `SiteWatch` asks for the whole history, with every statement's text, within 5 s. A failure marks the cluster unreachable, and each later sweep then asks for the whole history again.

**Fix.** Only the short list decides whether a cluster is reachable, and it never needs the history: until the filter for several states is proven, each state is asked for in turn.
After a failure, the history is tried once a minute. Meanwhile the router asks about each query that has left the short list with no event.

**Test.** `LongHistoryTest`, and `HttpCoordinatorTest.anIdleClustersShortListNeedsNoHistory`.

**Cost.** Until a cluster has been seen to run a query, a sweep takes eight small requests. Without the history, a repeated post does not take over the first one's lease,
and a query that starts and ends between two sweeps, and whose event is lost, is cancelled at `start_timeout_s` instead of completed.

The first case was run again on real processes, and holds.
