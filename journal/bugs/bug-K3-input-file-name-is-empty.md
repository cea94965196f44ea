# input_file_name() was empty in Spark

Status: fixed

A tester that was a model found it on 00a83f6. A filter on it matched nothing, and Delta's DELETE, UPDATE and MERGE failed.

**Cause.** The plan was cut between the scan and the step that asks, and files of rows do not carry the name.

**Fix.** A step that asks for its file stays in one task with its scan. [The entry on cuts](../spark-cuts.md) has the options that were weighed.

**Test.** `CutterTest`, `SameResults` in `testing/spark/run safety`, and `testing/spark/run delta`.

**Rerun.** It has no script. Those trials follow its steps on real processes, and pass.
