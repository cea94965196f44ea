# NEW2362. A script that Python code has started outlives its lease, and a custom daemon does not

Status: fixed

A tester that was a model showed the first on real processes, with PySpark's `rdd.pipe`, as a part of [NEW2263](bug-NEW2263-tasks-threads-outlive-its-lease.md). The second was its lead:
a killed task took the daemon of `spark.python.daemon.module` with it, and so other tasks' workers.

**Cause.** `TaskProcesses` left out PySpark's daemon, with all its descendants, and knew it only by the default name.

**Fix.** `PythonWorkers` asks Spark which workers serve a task. When the task is killed, so are those and their descendants. The worker goes first, since `pipe` ignores a script's status by default, and would return half its rows.
The daemon's name comes from Spark's setting.

**Test.** `TaskWatchTest.aPythonWorkersScriptEndsWithItsLeaseAndItsDaemonLivesOn`. With real PySpark, the script ended 1.8 s after its lease was cancelled.
