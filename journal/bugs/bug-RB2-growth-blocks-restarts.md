# While a growth waited for a new replica, restarted voters never rejoined

Status: fixed

Found by two testers that were models, on real processes, as RB2 and ST4. The files listed five replicas, and the fifth never started. The second restart of a founder stopped the cell.

**Cause.** Both ways to the restart rule's floor went by the five in the file, and not by the three that voted.

**Fix.** Under a leader, a majority of its voters must hold the new entry. A candidate with a forgotten vote has a log from before this start, so its voters differ from the leader's by one step at most, and its majority meets that one.

With no leader, a voter does not wait for a silent replica that no log names as a voter and that no replica knows to have joined. A newcomer joins only once all the others have stored that, so such a one has never voted or held a record.

My first idea was to wait for voters alone. That is unsafe. A leader sends the change of voters to a newcomer only, votes for it, and loses its disk. No founder's log then names the newcomer, yet it can win with the forgotten vote.
Both arguments are tested, and not model-checked.

**Tests.** `FiveReplicasTest.whileAGrowthWaitsForTheFifthTheVotersRestartAsInACellOfThree` and `newcomersThatJoinedAndWentAreAwaitedOnlyIfNobodyLeads`.

**Cost.** None. As in any cell, a restart with no leader waits for every replica that has taken part, and one of four voters needs the other three.
