# A restore never ended if the longest backup was on a replica with no vote

Status: fixed

Found by a tester that was a model, on real processes. A cell grew from three replicas to five, and was restored from backups that differ and date from before it grew. The longest was on the fourth replica. The override exited 0, and the voters said for ever "its log has yet to reach" that log's end. No record was lost.

**Cause.** `Recovery.highest` takes the floor from every replica that answers. The voters neither stand nor vote below it, and only a leader fed them. The one replica at the floor could not be elected.

The same cause had two more forms:

- The longest log makes its replica a voter, but the others' logs do not, so they refuse to vote for it.
- With no backup or override: a newcomer has an entry that no other founder has, the cell loses power, and the leader loses its disk.

**A test had shown it.** `RestoreTest` could meet this case by chance. Commit 79d994e5 changed the order of its backups so that it missed the case, and recorded no bug. That was wrong: the fault was the system's. The order is now as it was.

**Fix.** A voter that is below its floor and has had no leader for 3 s looks for a replica at the floor. If none of those can be elected, `StandIn` copies the log of one, through the same gate as a leader's entries, and its checkpoint if need be.
It takes entries only from a log that is further than its own, which by Raft's rule for votes holds all that is committed of its own. It commits nothing, and acknowledges nothing. That is argued, and is not in the Spin models.

**What lost.** Taking the floor from voters alone would drop records that the override promises to keep. Refusing the override would not help where there is none.

**Test.** `RestoreTest.theLongestBackupMayBeOnAReplicaThatItsLogDoesNotMakeAVoter`, the test after it, and `VotersTest.theFoundersGoOnThoughANewcomerHasTheLongestLog`. The second found [NEW150](bug-NEW150-newcomer-cannot-refill.md), and the third [NEW151](bug-NEW151-newcomer-stops-as-it-stands.md).

**Run again.** On real processes, the first case still waited 45 s after the override before the fix. With it the cell serves, and has the longer backup's query.

**Cost.** One more call on the Raft port, which is made only in this state. If the replica at the floor runs an earlier release, the call fails, and the cell waits as before until that is upgraded.

The third test's set-up first assumed that the leader stays. On starved cores it did not, and the set-up failed in 5 runs of 30. It now bans the entry from every founder.
