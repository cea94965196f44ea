# KN27. After one move, the old owner's loss ends other cells' leases

Status: open

Another cell's query runs at a site. The site moves, and its old owner stops, and is not fenced within 85 s. The lease ends, though its own cell and the site's present owner are up.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The lease still rests on the old owner's term. It is the rest of [CE6](bug-CE6-retired-cell-ends-queries.md). [NEW218](bug-NEW218-earlier-heir-ends-leases.md) is the same after two moves.

**Right.** The lease goes on, on the present owner's terms. No fix was tried.

**Expected failure.** `LostPartiesTest.aLeaseOutlivesTheOldOwnerOfItsSite` reproduces it in the simulation. It was not run on real processes.
