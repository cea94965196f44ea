# An outage let a replacement move data unbilled

Status: fixed

Found by a tester that was a model, on real processes. A query moved its $0.40 while its cell had no leader. Its replacement moved as much again for nothing, on a budget of $0.50.

**Cause.** What had moved was reckoned in lease time, which stands still in an outage.

**Fix.** It goes by lease time or the date, whichever has run further (`Transfer`).

**Test.** `ResizeTest.norDoesAQueryWhoseDataMovedWhileItsCellHadNoLeader`.

**Run again.** The tester's script holds on real processes.
