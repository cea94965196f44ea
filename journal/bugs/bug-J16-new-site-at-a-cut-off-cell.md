# A cut-off cell gave 400 for a valid query

Status: fixed

Found by a reading of the code. A query that named a site which was added during the cut was called invalid.

**Cause.** The cell judged by the topology that it had.

**Fix.** A node passes on such a refusal only if the cell that changes the topology does not know the site either. Otherwise it asks again until the deadline, and answers 503. Unknown sites and cells in lists, events and `/v1/home` follow the same rule.

**Test.** `TopologyTest.aSiteIsNotCalledUnknownOnTheWordOfACellThatIsBehind`. On real processes, a cell that was cut off gave 503 for a site that had been added meanwhile.

Cost: while the first cell is out of reach, a misspelt site gets 503 too.
