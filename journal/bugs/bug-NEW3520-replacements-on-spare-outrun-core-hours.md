# NEW3520. A preemptible query that kept being replaced was never stopped for its core-hours

Status: fixed

A tester that was a model replaced a query of 100 cores every few seconds. It ran on for a minute, under a budget that was good for 3.6 s. No release had this bug.

**Cause.** A site tells of spare seconds later, under the ID that had it. That ID was gone by then, so the tenant owed the hours, but the line's plan never ran down. Only a query past its plan is stopped.

Also, a query with nothing reserved was looked at only once for each note. A budget is called spent a second after the debt arises, so the stop waited for a second note.

**Fix.** The ledger remembers for three minutes which query has replaced which, and charges the latest. Every query that is past its plan is looked at every 2 s.

**Test.** `CoreHoursTest.oneNoteOfSpareThatSpendsTheBudgetStopsItsQueryOrWhatHasReplacedIt`.
