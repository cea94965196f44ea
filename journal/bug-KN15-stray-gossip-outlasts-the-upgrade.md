# KN15. Damage from 0.3.0's stray gossip outlasts the upgrade

Status: open

A loan's counter that stray gossip raised under 0.3.0 stays raised. A sound cell that it stopped stays stopped, and must be fenced, if another cell was fenced since, or if it took a checkpoint while stopped and has had eight elections.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Nothing tells the raised counter from a true return. It is the rest of [W1](bug-W1-stray-gossip.md).

**Right.** The sound cell serves again, and the loan's two books are reconciled or their mismatch is reported.

**Tried.** Only argued. A cell that was fenced after the stop may be the one that truly saw this log further along, and the living cells hear the same in both cases: `StoppedCellTest.aCellThatHasGoneBackStaysStoppedAfterTheOnlyCellThatKnewIsFenced` is the other one. So only an operator's word could lift that stop.
By reading, a raised counter is overtaken once the borrower next returns all of that loan, since both ends take the higher total. That was not shown, and nothing reports the mismatch meanwhile.

**Expected failure.** `StoppedCellTest.aSoundCellServesAgainThoughAnotherWasFencedAfterItsStop` shows the stop in the simulation. The counter has none.
