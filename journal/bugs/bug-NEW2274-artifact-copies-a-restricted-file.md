# NEW2274. `addArtifact` copies a restricted file to every executor

Status: fixed

A tester that was a model saw it once, on real processes.

**Cause.** Spark copies the file with `java.nio` before it adds the copy, so `AddedFiles` never sees its path.

**Right.** It is refused.

**Fix.** `Artifacts` looks for the copy's original among the restricted files: one of equal length and, if the driver may open it, equal bytes. A refused copy is deleted.
A target that ends in `.class` is not added to the context, and reaches an executor only if a task's own code opens it.

**What lost,** by reading Spark's source. A session makes its `ArtifactManager` in the first call that needs one, and no hook runs between the two, so a subclass would miss a new session's first artifact.

**Cost.** Each `addArtifact` lists the restricted folders. One that happens to be as long as a file which the driver may not open is refused, and needs `addJar`.

**Test.** `ResidencyTest.aRestrictedFileIsNotAddedAsAnArtifact`.
