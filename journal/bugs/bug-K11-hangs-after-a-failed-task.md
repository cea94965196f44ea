# Spark hung or aborted after a failed task or a lost executor

Status: fixed

A tester that was a model found it on 00a83f6. It hung under `excludeOnFailure`, aborted when an executor was decommissioned, failed speculative copies, and
found no executor after dynamic allocation had let them go.

**Cause.** Tasks were held to a site only by their preferred hosts, which each of those settings defeats.

**Fix.** The scheduler starts a task only at its site. Exclusion for a stage and speculation are off, work on an executor that leaves is placed again, and a
statement asks for executors until each site has one. [The entry on scheduling](../spark-scheduling.md) has the options.

**Test.** `testing/spark/run scheduling`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.
