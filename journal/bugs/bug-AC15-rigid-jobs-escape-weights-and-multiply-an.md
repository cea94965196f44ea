# AC15. Rigid jobs escape weights, and multiply an idle guarantee

Status: fixed

A tenant of weight 1 got 70 of 100 cores beside one of weight 3, by starting ten rigid jobs in turn. With 10 guaranteed cores it got all 100. Found by a tester that was a model, on real processes.

**Cause.** Running rigid work was only taken off the spare. Its tenant seemed to use nothing, and had a fresh part for each next job.

**Fix.** The site and the leader divide the spare together with what rigid work takes, and count that work against its tenant's part and loan. Where a tenant's rigid work exceeds its part, the site divides less among the others.

**A wrong guess.** Subtracting the work from a part of only what is still spare is simpler. But the difference then goes by rank, so a tenant that states a high value escapes again.

**Cost.** Up to seven passes for a division, while rigid work exceeds its tenant's part.

**Tests.** `RigidPartsTest`, and `WeightsTest.rigidWorkCountsAgainstItsTenantsPartButNotAgainstItsOwnReplacement`.
