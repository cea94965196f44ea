# KN15. A stop by 0.3.0's stray gossip can outlast the upgrade

Status: impossible

A sound cell that stray gossip stopped under 0.3.0 stays stopped, and must be fenced, if another cell was fenced since, or if it took a checkpoint while stopped and has had eight elections.
The loans' counters that such gossip raised are [mended](bug-NEW2341-made-up-return-outlasts-the-upgrade.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** 0.3.0 logged neither who had stopped the cell nor what that one had seen. It is the rest of [W1](bug-W1-stray-gossip.md).

**Right.** The sound cell serves again.

**Why no fix seems possible.** Take two runs. In one, the gossip was a stray. In the other, the cell had truly gone back, and only the cell that was then fenced had seen the lost records.
Every surviving log and message is the same in both. Serving in the second would decide answered IDs anew, so any safe rule refuses in both, as today's does.
`StoppedCellTest.aCellThatHasGoneBackStaysStoppedAfterTheOnlyCellThatKnewIsFenced` is the second run. After eight elections and a checkpoint, the epoch that a witness names is likewise gone, whether it matched or not.
Only an operator's word could lift such a stop.

**Expected failure.** `StoppedCellTest.aSoundCellServesAgainThoughAnotherWasFencedAfterItsStop`, in the simulation.

Another model has checked this argument, and accepted it.
