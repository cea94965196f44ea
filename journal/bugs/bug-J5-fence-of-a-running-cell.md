# A cell could be fenced while other cells still heard it

Status: fixed

A cell that was cut off only from the one that took the fence could be fenced. It went on using its standing shares, which their owners gave out again.

Found by a reading of the code.

**Cause.** Only the cell that took the fence was asked whether it heard the other.

**Fix.** Cells gossip whom they hear, and a fence is refused while any of them hears the cell (`Peers.anyoneHears`).

**Test.** `FencesTest.aCellThatAnyOtherHearsIsNotFenced`, under all of the simulation's checks.

**Run again.** Its first case was not run again on real processes.

A cell that no other hears cannot be told from a dead one, and a standing share is by design usable in just that state. Its fence still rests on `--stopped-for-good`, so the random seeds still fence by mistake only where there are no quotas. [J24](bug-J24-lost-standing-share.md) has the argument.
