# SU5. `down` left an agent that `cell add --dir` had forgotten

Status: fixed

`up --extend` adds a site, and `cell add --dir` comes before `topology apply`. Later, `down` stops 8 of 9 processes, and exits with 0.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `Plan.joining` replaces the extended plan with the topology in force.

**Fix.** The plan keeps each site and link that the cluster has never had.

**Test.** `PlanTest.anAddedCellKeepsTheSitesAndLinksThatAreNotAppliedYet`.
