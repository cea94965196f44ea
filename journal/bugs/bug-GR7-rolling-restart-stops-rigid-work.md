# GR7. A rolling restart stops rigid work

Status: fixed

A cell's nodes were restarted in turn. A holder that listed replicas first lost its rigid job when the leader restarted. Those that listed agents first kept theirs. Found by a tester that was a model.

**Cause.** A holder that changes its node while there is no leader gets only its floor.

**Fix.** The node that claims for a rigid job deposits its terms each second at the agents of the site that its ID names. Another node whose read of the record takes over 150 ms goes by those.
That covers a crash too, which a handover would not. The clients also no longer stop for a 0 with no reason, which a new node gives if the sites are slow.

**Test.** `RigidWorkApiTest`, `NotesTest`.
