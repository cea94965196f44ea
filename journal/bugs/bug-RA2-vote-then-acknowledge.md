# A follower voted for a new leader, and then acknowledged the old one

Status: fixed

Found by a tester that was a model, on real processes. A client was told `admit`, the new leader lacked the entry, and the cell then stopped as having gone back in time. No process died.

**Cause.** Requests in Ratis's queue were not in the log, so a vote left them out. They were appended afterwards, and acknowledged in their old term.

**Fix.** That of [RA1](bug-RA1-acknowledged-and-never-stored.md). Appends and votes share one lock, and an acknowledgement whose term has passed becomes `NOT_LEADER`.

**Tests.** `AppendGateTest.aVoteCountsAnUnsyncedEntryWhoseLeaderThenHearsOfTheNewTerm` and `electionsWaitForAnEntryThatHasPassedTheCheckOfItsTerm`.

**Rerun.** It held once. On the old code it shows in only about one run of three, so the tests are the better evidence.
