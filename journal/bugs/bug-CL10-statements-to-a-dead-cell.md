# CL10. The Trino router sent statements to a dead cell

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With no `site`, half the statements that needed only a healthy cell were refused.

**Cause.** Their IDs had no site, so a hash chose the cell.

**Fix.** The router asks `/v1/home` for a site where the statement is likely to run.

**Test.** `RouterTest.withNoSiteOfItsOwnTheRouterStillAsksForAHome`.

**The first case again.** Its script holds on real processes: 16 of 16 run.
