# W29. With three cells, a quota's cut-off owner keeps only 1% of it

Status: open

A tenant had 90 cores in three cells. The region that owned the quota was cut off, and a local query of 5 cores was `over_quota` for the whole cut. This is the rest of [L8](bug-L8-owner-has-no-share.md).

Found by a tester that was a model.

**Cause.** The manual promises each of the other two cells just under half of an idle quota when the owner is lost. Two halves leave nothing.

**Fix.** Only in part. If the tenant has run anything at the owner in the last 5 to 10 minutes, the owner keeps a third. Before, it kept what it had needed in the last 15 to 30 s.
A new leader there forgets that use until the tenant's next query. A quota that is not used at its owner is divided as before.

**Why it is open.** Equal thirds are one line, in `StandingLoans.leastKept`. But three fault tests hold the promise of a half: `LapseTest.halfOfAQuotaOutlivesAnyOneCell`,
`UnheardReplacementTest.aLineOfReplacementsCountsOnceAgainstAStandingShare` and `faults lost-quota`. They are not wrong, so that line would only trade one bug for another.

Both can hold only if the two survivors lend to each other. On paper, that needs:

- two more counters for each pair of borrowers, with an event that the audit understands;
- what a cell has passed on to count against its standing share, so that no write-off takes it;
- an owner that reclaims a fenced cell's share only when the other borrower says that it holds none of it;
- the same in the bound of a move.

**Test.** `AbsentCellTest.theOwnerOfAQuotaThatWasNeverUsedKeepsAThird` is expected to fail. `theOwnerOfAQuotaKeepsAThirdIfItsTenantHasRunThereInTheLastMinutes` passes.
