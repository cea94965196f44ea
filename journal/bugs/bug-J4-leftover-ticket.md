# A leftover ticket founded a cell again

Status: fixed

Found by a reading of the journal, and then shown on real processes by a tester that was a model. Every disk was lost, a kit that still had its tickets was copied again, and the cell decided an admitted ID anew.

**Cause.** A used ticket left no trace outside the data folder.

**Fix.** It leaves a stub beside the configuration, which names the cell. A ticket beside such a stub is ignored. The documented copy spares the stub, and copies no tickets.

If the hosts' configuration folders are lost too, tickets are handed out again and every node restarts, all is exactly as at the first founding, and no rule could tell. A node that has not restarted still stops the cell.

**Test.** `LostCellTest.emptyFoldersFoundNoCellEvenWithCopiesOfItsTickets`.

**Rerun.** It holds, once.
