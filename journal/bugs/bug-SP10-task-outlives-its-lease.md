# A Spark task ran on after its lease had ended

Status: fixed

A tester that was a model found it on 00a83f6. The lease of a `foreach` was cancelled. The statement failed, but its task handled 3,900 more rows while another
query held the site.

**Cause.** The iterator over the extension's files of rows never looked for a kill.

**Fix.** It looks at each row. No task starts once a lease is lost, and a cancelled job's lease is released only when its tasks have ended, or after 10 s.

**Test.** `Leases.taskStopsWithItsLease`, in `testing/spark/run leases`.

**Rerun.** `spark_answers.py outlives_lease` holds.

As in plain Spark, a task that is inside one long call of the user's code ends when that call does. If the driver freezes, nothing tells its running tasks to
stop.

The test first passed with the fix taken out, since the kill's interruption closed the task's file. Its rows now swallow interruptions.
