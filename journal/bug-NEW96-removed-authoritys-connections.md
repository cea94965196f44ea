# NEW96. Connections of a removed authority stayed open

Status: fixed

Found by a tester that was a model, on real processes. After an authority was replaced, an agent kept a mesh connection that had been made with one of its certificates.

**Cause.** Open connections were checked against revocations and peers, but not against the authorities, and only at the end that had accepted them.

**Fix.** Both ends verify the other's chain again whenever the authorities change.

**Test.** `RemovedAuthorityTest`.
