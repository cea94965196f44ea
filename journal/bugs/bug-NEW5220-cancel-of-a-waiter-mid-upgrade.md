# NEW5220. Halfway through an upgrade, `tollgate cancel` cannot cancel a waiting query

Status: fixed

Rank 2: a wrong refusal, after which the query runs. It was found by a tester that was a model, on real processes. It takes no fault, and came with the fix of [MA4](bug-MA4-cancel-frees-promised-room.md).

**The promise.** `tollgate cancel` rejects an ID with no decision for good (its help, and api.md). A cluster of 0.6.0 can be upgraded one node at a time while it serves (upgrades.md).

**To repeat it.**

1. Start a cluster of 0.6.0, and upgrade an agent. The cell's leader is still old.
2. Fill the site, and submit a query with `max_wait_s: 600`. It waits.
3. Run the new `tollgate cancel` on it. It prints only `tollgate cancel: HTTP 202`, and exits with 69.
4. Free the room. The query is admitted, with `may_run: true`.

With `CONTROL=1` the command is that of 0.6.0, and the query is rejected as `cancelled`.

**Cause.** The command now cancels as `not the holder`. To an old leader that is another holder's name, so `QueryHandler.onlyWithdraws` answers 202.
`CancelCommand` falls back to the nameless request only if it gets a held record, and `cancelAs` throws on 202. So any IDs after that one are not cancelled either.

**Fix.** The command reads the feature level first, and below 6 sends only the old request. My wrong guess was that the name always leaves a record to fall back on. It costs one read of the topology.

**Test.** `testing/upgrade/check` cancels a waiting query under an old leader.
