# NEW2104. `GET /v1/capacity` can fail during a move

Status: fixed

Found by a tester that was a model, three times under load. 0.4.0 has the same code.

**Cause.** `Problems.answers` indexed an older cell's report by the newer estate, which has more resources. It took a link that was down, and a move of the site at its end.

**Fix.** It asks `CellReport.knows` first, as every other reader of a report does. Such a link is not blamed until its owner has the move.

**Test.** `CapacityViewTest.aReportOfACutLinkMergesAfterTheSiteAtItsEndHasMoved` threw the tester's exception without the fix. The tester's load was not run again.
