# MA18. A drained site was called empty while a silent cell ran work there on spare

Status: fixed

**Found by** a model that read [NEW3301](bug-NEW3301-drain-stops-work-on-spare.md), and shown on real processes.

**Cause.** Work on spare needs no loan, so only its own cell knows of it. A silent cell's last gossip stood in, and a leader that had never heard it counted 0. That inferred a fact which nobody had stated.

**Fix.** A closed site or link is not empty while any cell is silent and not fenced. `topology show` and `topology apply --wait` name the cell.

**Cost.** A drain cannot be confirmed during another cell's outage, even if that cell had nothing there. Asking the site's agent would not help: a holder that is paused has no claim there, and may come back.

This fix took a fenced cell to have no such work, which was [NEW5222](bug-NEW5222-fence-makes-a-busy-site-empty.md).

**Test.** `OccupancyTest.aDrainingSiteIsNotEmptyWhileACellThatMayUseItsSpareIsSilent`.
