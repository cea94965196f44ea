# NEW116. Cells that race while one guarantee drains can take another's cores

Status: open

It is the rest of [AD3](bug-AD3-guarantee-given-away.md), found by a model's reading of that fix, and shown in the simulation. The site is not overbooked.

A tenant's guarantee is lowered below what it runs. Until that has drained, cells that admit at the same moment can each take what is left of the shared pool. A tenant whose guarantee did not change is then refused its own cores, until some of those queries end.

**Cause.** Only the planner knows of the overdraft, by gossip. The owner lends the shared pool up to its whole new size.

**Tried.** Only argued. The owner would have to withhold the overdraft from the pool in its ledger, and recall what it has lent of that.

**Expected failure.** `LateNewsTest.cellsThatRaceWhileAGuaranteeDrainsGiveAwayNoOther`.
