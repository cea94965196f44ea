# NEW2340. A repeated request made a follower forget a change of voters

Status: fixed

Found by a model that read Ratis's source for [KN23](bug-KN23-newcomer-shut-down.md), and shown on one real Ratis server with scripted requests. It was not seen in a whole cell.
A follower has stored a step of a growth, and then gets a late copy of a request with earlier entries that it has not committed. It went back to the former voters, though its log kept the step.
The leader does not send that entry again, so until a restart or the next step, that replica would count majorities among too few voters.

**Cause.** Ratis drops every configuration from a request's first entry on, whether or not the request replaces anything.

**Fix.** `AppendGate` gives Ratis such a request as a heartbeat that follows its last entry, and acknowledges the entries once they are synced.

**Tests.** `AppendGateTest.aLateRepeatOfEarlierEntriesDoesNotUndoAChangeOfVoters`, and `aRepeatFromBeforeAChangeOfVotersWaitsForItsSync`.
