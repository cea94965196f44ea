# An idle estate refused Spark statements

Status: fixed

A tester that was a model found it on 00a83f6. TPC-DS 88 and 14a were refused at 16 cores a site, and TPC-H 8, 18 and 21 at 4.

**Cause.** A statement was one query, which reserved a core for every fragment at once.

**Fix.** It reserves [one stage at a time](../spark-stages.md), and a stage that is too large for a quota is halved.

**Test.** `testing/spark/run stages`, and `LimitsTest`.

**Rerun.** It has no script. That trial passes, with more fragments than the estate has cores, and more than a query has inputs. The five TPC statements were
run only on the first version of the stages, since their data is not in the project.

**Cost.** A completion and an admission between each two stages. A statement that has begun waits for its later stages, however long that takes.
