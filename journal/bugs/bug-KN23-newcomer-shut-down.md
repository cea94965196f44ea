# KN23. A newcomer on slow disks once ended with "Ratis has shut down"

Status: fixed

A cell grew to five on very slow disks, and the fifth replica ended. That run kept no log.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Ratis shuts down a replica whose election timer fires while its voters do not name it. [NEW411](bug-NEW411-newcomer-stops-after-an-install.md) kept a pause of elections from ending too soon.
But a pause could still begin too late, since it was left to the thread that also syncs the seal and the roster. Three events must be followed by one within a second:
a leader's request starts a newcomer's timer, a new leader drops the entry that made it a voter, or it installs a checkpoint from before that entry.

The second was shown on one real Ratis server. Which of them ended the first run cannot be known, and eleven more growths of a whole cell had not repeated it.

**Fix.** The thread that changes the voters, or starts the timer, pauses elections itself (`ElectionPause`). Only the end of a pause is left to the other thread.

**Test.** `AppendGateTest.aReplicaOutlivesItsElectionTimerAfterANewLeaderDropsItAsAVoter`.
