# Spark's shadow mode

## The problem

The extension turns off parts of Spark, pins its tasks, and refuses what it does not know. A team could learn what that does to its statements only by letting it happen.
A trial mode must change nothing, even when Tollgate is down or the extension has a bug.

## The choice

Shadow mode installs none of the rules that change a plan, and no gate on jobs. When an execution ends, another thread takes the plan that Spark chose, removes what the extension
would have turned off (run-time filters and bucketed reads), and gives it to the same cutter, estimates and checks. It quotes the bill and the first stage, since only those can refuse a statement.

Three things are gone by then, so they are noted during planning, where a refusal is caught and kept: the user, the sources before push-down, and the tables of a command such as `DROP TABLE`.

| option | why not |
| --- | --- |
| A flag that makes each refusal a warning | The rules also replace relations and catalogs, and move tasks. Each new one would have to remember the flag. |
| Quote before the statement runs | Each statement would wait for round trips, or 10 s in an outage. Nothing is reserved, so an earlier quote says little more. |
| Plan the statement again in a session that has the real rules | Optimizing runs Delta's jobs again, and analysis can call a catalog's procedures again. |
| Submit for real, and release at the end | It would show queueing, but take capacity from enforcing applications, and bill for placements that nobody follows. |

These were argued, and only the chosen one was built.

## What was checked

`testing/spark/run shadow` runs 25 statements on three sites, with a residency rule, a budget, a full site and a cut connection. Each gave plain Spark's rows.
For the demo's large join it quoted $0.000031, which is what the manual shows the enforcing demo to plan.

## Traps

- The object that all statements share was not passive. It made the scratch folder and turned speculation off, and its wait for executors makes dynamic allocation add some. In shadow mode it does none of these.
- A subquery's value is not known. With NULL in its place, a partition filter would leave no files, so such filters are dropped, and the quote is for all partitions.
