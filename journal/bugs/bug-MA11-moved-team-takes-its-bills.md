# MA11. A moved team's past bills moved to its new department

Status: fixed

**Found by.** A model's reading of the journal, and then a script.

**How it showed.** For one closed period, `usage --by department` billed `finance` before the edit and `sales` after it.

**Cause.** `Chargeback` summed by today's parents.

**Fix.** The usage index notes each `topology` event that changes a parent, and the first page of `/v1/usage` lists those in its range. The command asks for each part of the range, and sums it by that event's parents.

**Test.** `UsageIndexTest.aPageSaysWhichParentsWereInForceOverItsRange` and `ReplayAgreesIT.aTeamsBillsStayWithTheDepartmentOfTheirTime`.

**Cost.** One more request to each cell for each such edit in the range. Replicas sum their index again after the upgrade. A leader of an earlier release gives no list, and the command says so.

**What else was weighed.** Accounts for departments in the meter. They would add work for every event and level, and would have to move what is held at each edit. The command cannot find the edits by itself without reading the whole history.
