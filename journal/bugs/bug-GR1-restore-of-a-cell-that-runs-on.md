# GR1. A restore overbooked if the old cell ran on

Status: fixed

No release had restores. A cell that reached neither another cell nor its archive went on renewing leases after it had been restored. In the simulation, 600 of a site's 320 cores were promised.

The manual said that the default wait of a day was safe. It was not. The old cell renewed without end, and the fence gave back its share of a quota within minutes, whatever the wait.

**Cause.** Nothing bounded the old cell, so `--leases-end-in` was a guess about when it would stop.

**Fix.** [The grace](../grace.md). A cell with an archive promises nothing beyond a fixed period after its last look there. `cell restore` withholds that grace, waits until it has run out, and only then fences the cell.
Its option `--leases-end-in` is deleted. The product's sources grew by about 570 lines, since the system now records what it used to be told.

**What still rests on the operator** is the released `fence`, with `cell move --leases-end-in`. A restore asks for neither, unless the cell was lost before its archive began.
`--all-cells-lost` also fences a cell that has no archive at all. Such a cell has no arbiter. "Destroyed" and "cut off" look the same to the other cells, and "the others are down" and "the others have fenced me" look the same to it.
So either it stops whenever it is alone, or it is never replaced, or somebody vouches that it has stopped. docs/guarantees.md lists that assumption.

**Tests.** `GraceTest` in the simulation, `ArchiveGraceTest`, `SavedGraceTest`, `GraceWaitTest`, and `RestoreIT.aCellThatRunsOnOutOfReachHasStoppedItsHolderBeforeItIsRestored`.
