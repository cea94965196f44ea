# RC6. One agent's wrong date falsified the reports that were read through it

Status: fixed

Found by a tester that was a model, on real processes: $0 with the date behind, and 300 core-hours for 0.2 with it ahead.

**Cause.** "Now" was the serving node's date. The same mistake was in `tollgate usage` and `history`, with the caller's date, and in the list of waiting queries, with the leader's machine's.

**Fix.** A leader's answer to a sync bears the cell's date, and all of these go by it. A page of events gives it as `now`.

**Test.** `TopologyTest.reportsGoByTheCellsDateAndNotTheNodes`.

**Cost.** One more round trip for a report, and an optional field between nodes. While a leader still runs 0.4.0, the node's own date is used.
