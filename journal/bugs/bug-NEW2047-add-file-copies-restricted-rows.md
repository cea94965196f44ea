# NEW2047. addFile copied a restricted file to every executor

Status: fixed

A tester that was a model found it on real processes. `ADD FILE` was refused, and the context's own call was not.

**Cause.** The call makes no plan.

**Fix.** `AddedFiles` checks each entry of the context's lists of files, archives and jars as it is made. A restricted file in `spark.files` is added before the extension loads, so it can only stop the session from starting.

**Test.** `ResidencyTest.aRestrictedFileIsNotSentToEveryExecutor`.
