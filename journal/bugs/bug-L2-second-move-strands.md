# A second move after a fence withheld a site for a day

Status: fixed

A site that moved on from the heir of a fenced cell, or whose first owner was lost after it had drained, could not be used for a day.

Found by a tester that was a model, on real processes.

**Cause.** Each heir worked out every earlier move from its own log, and so began the wait again.

**Fix.** Every cell works out every move's bound, gossips it, and logs when it is 0 (`Handover`). A shorter wait edits the move, and closes nothing again.

**Test.** `MovesTest`, `HandoverTest`, and chains of moves in the simulation (`Handovers`).

**Run again.** `faults moved-again` takes its steps on real processes, and passes.

[Rebuilding loans](../loan-states.md) has the options that lost.
