# NEW46. A count let a list of distinct values leave its site

Status: fixed

Found by a tester that was a model, on real processes.

`SELECT count(*), collect_list(DISTINCT name)` brought the names of a folder with `aggregatesMayLeave` to a driver elsewhere. Without the count it was refused.

**Cause.** Any step with counts or sums could leave with its group keys, and Spark adds keys of its own. Here it first counts by `name`. Reading its optimizer gave more of the kind, each seen in a plan:
`count(*), count(DISTINCT name)` sent the names on their way to being counted, a correlated subquery sent the columns that correlate it, and `EXCEPT ALL` and `INTERSECT ALL` sent whole rows.

**Fix.** A step's keys may leave only if the statement names them. `Summaries` notes the aggregate calls of each plan before it is optimized, but for those in a correlated subquery. A step frees its rows only if
its calls were noted, all of its logical aggregate's calls are summaries, and it has no more keys than that. Other steps stay at an allowed site, under a summary, or the statement is refused.

**Test.** `CutterTest.keysThatSparkAddsDoNotLeave` and `suchKeysAreSummedUpWhereTheyAreKept`. Ten of their cases failed without the fix. `Refusals.rowsThatStayAbroad` has one on real processes.

**Rerun.** The tester's script holds.

**Cost.** `count(*), count(DISTINCT x)` of such a folder runs whole at one site. It is refused if it spans folders that share no allowed site.

**Tried.** Judging only the physical step's calls refused `k, count(DISTINCT x) ... GROUP BY k`, since Spark gives a DISTINCT call a new ID there. Tags on the plan were set aside, since the optimizer's copies lose them.
An analyst can still name a person as a key, or take the `max` of a list, as the setting trusts them not to.
