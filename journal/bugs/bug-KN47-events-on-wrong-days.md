# KN47. Events after an outage and a cut are put on wrong days

Status: fixed

A cell is cut off, after an outage in which all its nearby agents restarted. Its events are dated from the start of the outage, so reports put them on wrong days. `status` shows `date_in_doubt` only meanwhile.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** No monotonic clock that it hears spans the outage, and too few sites vote on the date. It is the rest of [NEW310](bug-NEW310-early-dates-after-an-outage.md).

**Fix.** When the cell learns the date, its log's date jumps by the error. If that brings it to the date of the leader's own machine, the ledger notes the jump as a correction of the events since the election, which `usage` and `history` apply, and `/v1/events` lists. No event changes.
With two outages in one doubt, no monotonic clock can tell how the jump divides. There the earlier leader's own date chooses, within what the jump allows.

**A wrong guess.** The first version ended the doubt at the first proof. That can come from one agent's monotonic clock, which is trusted only to 1%, and so left events 32 minutes early.

The second took every jump in a doubt for an old error. A tester showed that, with two sites that disagree, an outage then moved rightly dated events. A pause of the leader would have too. `EventDatesTest` has both, and [NEW2310](bug-NEW2310-outage-and-a-wrong-leader.md) is what the cure leaves.

**Not chosen.** A mark on each event changes every stored event's format. Taking any step back of the dates for a correction would change old reports after one machine's wrong date.

**Test.** `LateDaysTest.anEventAfterAnOutageAndACutIsReportedOnItsOwnDay`, and `UsageIndexTest.aCorrectionOfDatesReachesBlocksThatWereSummedBeforeIt`.
The first replaces an expected failure that wanted the right date in the event itself, while the cell was still cut off. Only trust in one machine's date could give that.

**Cost.** From level 4, a snapshot has three numbers for each correction. Each replica sums its history again if a summed block is corrected. Events from before level 4 are not corrected.

The inference has since been replaced by [statements of the leader](../stated-time.md), and the first test is now `ReportedTimeTest.anEventAfterAnOutageAndACutIsReportedOnItsOwnDayOrOnNone`.
