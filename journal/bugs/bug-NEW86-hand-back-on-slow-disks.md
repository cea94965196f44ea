# On slow disks a cell kept interrupting itself to hand the lead back

Status: fixed

Found by a tester that was a model, on real processes. With 900 ms for each sync, and another than the preferred replica leading, the hand-back never succeeded. It was tried about every 15 s, and admissions stopped for 3.5 to 20 s at a time. No decision was lost. It is what remained of [NEW53](bug-NEW53-slow-disks-elect-nobody.md).

**Causes.**

- `LeaderTransfer` gave a transfer 1.5 s, and the successor needs about four syncs to catch up and store its term. Either it never stood, or the leader logged again while it did, and its log was then too short to win.
- The successor had just heard from a leader, so its election got the undoubled 1 to 1.6 s, which is less than a slow vote.

**Fix.** A transfer gets five times the slowest poll of the successor during its probation, since a poll waits for a sync: at least 1.5 s, and at most 10 s. A replica that is told to stand waits 8 times the usual time for its votes. Other elections, and who gets a vote, are unchanged.

| option | why not |
| --- | --- |
| Back off after a failed hand-back | The gaps would only be rarer, and it would start over with each leader. |
| A long timeout for every transfer | A successor that dies just then would stop a cell on quick disks as long. |
| Measure how far the polled position lags | It was built, and measured nothing: a poll is answered only after the sync. |
| More patience at the voters too | It would slow the failover from a successor that dies as it wins. One run of five replicas, with one quick disk among slow ones, did not need it. |

**Tests.** `SlowVotesTest.theyHandTheLeadBackInOneElection` was the expected failure. `aLeaderLogsNothingUntilItsSlowSuccessorHasStood` fails with the longer election alone. The tester's case, once each, on a very busy machine:

| 900 ms a sync | replicas | gaps with no admission | the preferred replica leads |
| --- | --- | --- | --- |
| before, 120 s | 3 | 3.7, 3.7, 3.7, 19.4 and 13.7 s | no |
| after, 100 s | 3 | 12.3 s | yes |
| after, 100 s | 5 | 13.1 s | yes |

**Cost.** The one hand-back still stops admission for its syncs. If a successor whose polls took over 300 ms dies during the transfer, the cell waits up to 10 s, not 1.5. A successor whose voters fall silent stays a candidate for 8 to 13 s a round.
