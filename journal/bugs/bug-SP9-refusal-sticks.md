# One refusal spoiled a cached DataFrame

Status: fixed

A tester that was a model found it on 00a83f6. Once its first use had been refused, every statement that matched it gave the old refusal, on an idle estate.

**Cause.** The admission was asked for inside `doExecute`, whose outcome Spark keeps, exceptions too.

**Fix.** A cache's rows are made before Spark asks for them. `df.rdd` and `df.foreach` had the same fault, for the one DataFrame. They now get an RDD that runs
its query when a job first asks for its partitions, and Spark does not keep a fault in that.

**Test.** `Leases.refusalsDoNotStick`, in `testing/spark/run leases`.

**Rerun.** `spark_answers.py refusal_sticks` holds.
