# NEW2325. A moved budget does not renew while its former owner is down

Status: fixed

Found by a tester that was a model, on real processes. A budget is spent, and moved. Its former owner is lost before the period ends. In the next period, queries are `unreachable`, and after a fence `over_budget`.

**Cause.** What the heir withholds had no period. It fell only by the former owner's word, or a period after its fence.

**Fix.** No bill is made under the old index once every cell has the move. Each cell then logs the latest possible date (`Entry.BilledUntil`). A minute into the next period, nothing is withheld any more.

**Test.** `MovedBudgetsTest.itRenewsWhileItsFormerOwnerIsLost`.

**Cost.** A new record and a new stored field, at feature level 4.
