# SET VAR failed in Spark

Status: fixed

A tester that was a model found it on 00a83f6. Even `SET VAR x = 7` gave "Tollgate cannot tell where SetVariable writes".

**Cause.** Every command with a query below it was taken for a write.

**Fix.** It runs as a query. It is refused only for a restricted value, since later statements may carry a variable to any site.

**Test.** `Refusals.rowsThatStayAtHome`, in `testing/spark/run safety`.

**Rerun.** `spark_answers.py variables` holds.
