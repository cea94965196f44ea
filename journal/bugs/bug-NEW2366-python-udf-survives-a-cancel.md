# NEW2366. A cancelled statement's Python UDF ran on

Status: fixed

A tester that was a model found it on real processes. Plain Spark stops it in 3 s. With the extension it ran to its end, and kept its lease.

**Cause.** Spark starts one monitor for each worker and task. That ended with the context of the task's first partition.

**Fix.** `OwnContextRdd` has Spark start one for each partition, and [`PythonWorkers`](bug-NEW2362-python-script-outlives-its-lease.md) knows a task by its ID.

**Test.** `OwnContextRddTest.eachPartitionOfATaskGetsAMonitorForItsPythonWorker`.
