# NEW2326. An unspent budget is `over_budget` during its move

Status: fixed

Found by a tester that was a model, on real processes, in 4 of 9 moves under load.

**Cause.** The heir says that it withholds all of the budget, and that all of it may be idle. A cell that learned of the move from that same gossip took up the first figure with the new topology, but the second only with the next gossip.

**Fix.** It takes up both together. That holds for moved sites and quotas too.

**Test.** `MovedBudgetsTest.itIsNotCalledSpentDuringTheMove`.
