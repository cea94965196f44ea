# Spark scanned a folder outside its allowed sites

Status: fixed

A tester that was a model found it on 00a83f6. Below a merge join, a FULL JOIN with no equality read 25,000 rows of a restricted folder at two forbidden sites.
With `ignoreMissingFiles`, a site that lacked the path made rows look unmatched (SP19).

**Cause.** Such a join finds its unmatched rows by a job of its own, which no pin covered.

**Fix.** A step that may start jobs runs at the driver's site, on rows that were brought there. If they may not go there, the statement is refused. Besides,
every job now names its site, and the scheduler starts no task elsewhere: see [J10](bug-J10-rdd-jobs-have-no-lease.md).

**Test.** `CutterTest`, and `Refusals.rowsThatStayAbroad` in `testing/spark/run safety`.

**Rerun.** `spark_stray_scan_skips.py` holds. `spark_answers.py strays` ends with 2, as if its set-up had failed: it insists that its statement runs. That
statement brings a result of a folder that is allowed only at sin to a driver at fra, which is now refused, as [K6](bug-K6-rows-leave-allowed-sites.md) asks. No
task runs for it.

An earlier rerun used a weaker copy, which accepted that refusal and ran the statement only on another folder. These runs use the tester's own script and checks, in which the statement must
run, and read at sin alone. Only the set-up differs. Each was run once.

| set-up | 00a83f6 | now |
| --- | --- | --- |
| as the tester's, with the driver at fra | the find | refused, so the script ends with 2 |
| the driver at sin | fails: 15,000 rows read at iad, and 10,000 at fra | holds: 80,000 rows, all at sin |
| the driver at fra, with `aggregatesMayLeave` | | refused, since this join runs at the driver's site. The control, a LEFT JOIN, holds. |

**Cost.** Such a join of a restricted folder needs a driver at an allowed site, even where its count may leave.
