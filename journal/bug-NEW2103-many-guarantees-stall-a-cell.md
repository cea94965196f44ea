# NEW2103. A topology with many guarantees stalled the first cell for half a minute

Status: fixed

Found by a tester that was a model, on real processes, with 1,000 tenants that each had four limits, and guarantees at 150 sites. A renewal took 31 to 39 s.

**Cause.** `Amendment` searched all 154,000 names for each new quota, on the leader's thread. It did the same for each tenant of a move.

**Fix.** Both look the names up in a table.

**Test.** None in CI, since only the time differs. The tester's case was run again.
