# NEW2274. `addArtifact` copies a restricted file to every executor

Status: open

A tester that was a model saw it once, on real processes.

**Cause.** Spark copies the file with `java.nio` before it adds the copy, so `AddedFiles` never sees its path.

**Right.** It is refused. That needs a subclass of each session's `ArtifactManager`, which was not built.

**Expected failure.** `ResidencyTest.aRestrictedFileIsNotAddedAsAnArtifact`.
