# `load` mishandled a trace with `replaces`

Status: fixed

A replaced query counted as a lost lease, and a second run's replacement named the first run's query.

**Found by** a tester that was a model.

**Cause.** `Traffic` did not know which leases were meant to end, and `FreshIds` renamed only `id`.

**Fix.** Both now follow `replaces`.

**Test.** `FreshIdsTest` for the names. The count of lost leases is shown only by the first case, which holds.
