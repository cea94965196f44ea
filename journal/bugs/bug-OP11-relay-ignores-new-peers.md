# A relay ignored new peers once a replica had moved

Status: fixed

Found by a tester that was a model. Reads got 502, since the relay dialled a replaced machine's old address.

**Cause.** The move changed `relay.urls`, so the relay refused that file and all later ones, and no step restarted it. A change of `--expose` was lost likewise.

**Fix.** `configure` gives `stop` and `start` steps for every node that would refuse its new file, by the rule that the node itself uses.

**Test.** `KitTest.aRelayThatCannotTakeUpItsNewFileIsRestarted`. Its case was run again on real processes, and holds.

Cost: reads through that relay break during the steps.
