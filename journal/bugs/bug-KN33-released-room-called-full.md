# KN33. Room whose release was acknowledged is called full at another cell

Status: fixed

A client completes a query at one cell, and on the answer asks another cell for the same room. If gossip takes over half a second, the ID is rejected as `no_capacity`.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** [J18](bug-J18-release-on-its-way.md)'s fix is a fixed wait for the news. Nothing told the leader whether it had come.

**Fix.** Gossip now names the latest gossip of every cell that its sender knows of (`Message.Sent`), and an owner passes on how new its borrowers' figures are. So a leader can tell whether a figure was made after a query arrived.
Before it rejects for lack of room, it plans once more as if all room without such a figure were free (`Doubts`). If the query would then fit, it waits for the news until 1 s after its `max_wait_s`, and is then `unreachable`.

The same mistake was made for room that a cut-off cell had released, and for room at a copy that the refusal did not name.

**Test.** `FalseRefusalsTest.roomWhoseReleaseWasAcknowledgedIsNotCalledFullWhileGossipIsSlow` and `roomThatACellReleasedWhileCutOffIsNotCalledFull`, at the owner and at a third cell. `aSiteThatIsFullWhateverASilentCellHoldsIsCalledFull` guards the other side. It was not run on real processes.

**Cost.** One more plan for a rejection that is made while some figure is unconfirmed, and two numbers for each cell in each gossip. A lost borrower's room is now `unreachable`, and not `no_capacity`. The prices still hear of it as a shortage.
A leader of 0.4.0 sends none of this, and its figures are trusted after the fixed wait, as before.

**Cost in formats.** An offer can also carry what silent borrowers hold, which 0.4.0 skips.
