# NEW3080. A restore put a lost cell's events back on their wrong days

Status: fixed

Found by a model's reading, before any release had both restores and [corrections of dates](bug-KN47-events-on-wrong-days.md).

**Cause.** A correction is in the ledger, and in no event. The archive held only events, so the reports of a restored cell had either no corrections, or its heir's, which are about other events of the same numbers.

**Fix.** The leader uploads the list of corrections to `dates/` whenever it has grown, before the events that follow. A restored history is read with its own list.

**Not chosen.** An event for each correction would need a level, and would miss those that level 4 has already made.

**Test.** `CellArchiveTest.aRestoredHistoryKeepsTheCorrectionsOfItsDatesWhateverADeposedLeaderUploads`, and `AddressingTest.anHeirsCorrectionsOfDatesDoNotComeWithALostCellsEvents`.
