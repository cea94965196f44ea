# Cutting a Spark plan without changing its result

## The problem

The first extension cut a plan wherever a list of exceptions did not forbid it, and folded each stage's partitions into as many as it had cores.
Users found that a refused `INSERT OVERWRITE` emptied its table, that rows left their allowed sites, and that samples, file names and CTEs gave other
results than plain Spark. `testing/spark/run safety` shows these on that release: 10 of the 11 statements that it first had differ, and none of its restricted
statements is refused. They have four causes:

1. A fragment's output lost its partitions, and the number of cores, which is learned, decided the new ones.
2. A step above a cut could see things that files of rows do not carry, such as the file being read.
3. Only a scan knew of `allowedSites`.
4. The admission was asked for inside the plan, after Spark's command had deleted.

## Keeping partitions

| option | outcome |
| --- | --- |
| Add each sensitive step to the exceptions | Not built. The list was already wrong about a union, which a later Spark makes keep its partitioning. |
| A task for each partition, with a semaphore for the cores | Not built. Waiting tasks hold slots, and a semaphore covers one executor. |
| Ship each file split by itself, and rebuild Spark's partitions at the driver's site | Not built. It would let a filter below a sample run at the data, but does not serve a partial aggregate. |
| Every step sees Spark's partitions; fold only where a stage ends; keep a segment for each partition in the file | Chosen. |

With that, a cut above a whole subtree is exact, and the cutter no longer asks whether a parent relies on its child's partitions. Only reading a table folder by folder
changes anything, and that is done only under steps on a list. The cost: a sample or `mapPartitions` over a sharded table now brings the scanned columns to one site, where
before its filters ran at the data.

Reading Spark's source found four more ways in which the cores reached a result. Only the first two were then seen to fail on the old code.

- A round-robin shuffle starts from the task's number. So partitions are folded after each row has been given its place.
- User code sees the task's number. Each partition now gets a `TaskContext` of its own, which also frees a join's memory when its partition ends.
- Spark's top-k is not stable, so ties depended on the folding. Ours keeps the earlier row.
- A shard that was shared among sites was dealt by files, which changed the rows' order. It is now dealt in ranges of its partitions.

Spark gives a CTE one value by reusing equal exchanges, a rule that runs after ours. So equal exchanges share a fragment, across subqueries too, and an
exchange whose input is not repeatable always gets one.

We planned the 103 TPC-DS and 22 TPC-H statements with both cutters, over empty files of 5 GB for each fact table at three sites, without their scalar subqueries.
None is refused, and no scan is left at the driver's site. Sharing cut the split fragments from 744 to 483, and the whole ones from 96 to 84. They were not run.
We did not measure speed: the machine's load average was 100 to 300 during our runs.

Our first leaf kept its plan's partitioning in a field, and so sent it to tasks. A random program found that Spark builds it of lazy lists that cannot be sent.

## Residency

Each step has the set of restricted folders that its rows came from, and a fragment may run and send its rows only where they all allow. Tollgate's model lets an
output take any route, so an output whose route would cross a forbidden site is declared again as an input, as after a lost relay.

- A broadcast goes by way of the driver's site. If its rows may not, it is built inside the fragment, and code generation is turned off there, since the driver reads the table to generate a join.
- A sort's shuffle sends the driver a sample of its keys, so it never leaves the driver's site.
- A subquery's value becomes a constant in task code. It holds back every fragment of its query, which is more than needed, but simple.
- We considered trusting whoever asks for an RDD, since its first stage runs at the driver's site. A later shuffle would not, and Delta's write does not tell us its
  folder. So restricted rows are refused to them all, which also shuts out results that go by Arrow (read in the source, not tried).
- `min` and `max` count as aggregates, and `DISTINCT` does not. No rule by shape can stop a `GROUP BY` on a key, so letting aggregates leave is the operator's choice.

## Writes

The rows are made first, and Spark's command runs afterwards. We tried to subclass that command, and `javac` rejects its Scala bridge methods, so a node above it does this.
`saveAsTable` drops the table before it makes any plan. Refusing that idiom was the simple choice, but it is too common. The catalog's event before a drop now moves the files aside.

A write's own tasks have since been given a lease of their own: see [the entry on refused overwrites](bugs/bug-K1-refused-overwrite-empties-its-table.md).

## Cancellation and scratch

Spark cancels only jobs, and a transfer is none. Running the transfer as a task would hold a core, and would not cover the wait for an admission. A job with no tasks stays
open until it is cancelled, and holds nothing. It shows as a cancelled job in the UI, so it is opened only after 0.2 s.

A driver that is stopping can start no job, so it cannot delete files at other sites. Deleting before each statement returns would add a job to its time, and not cover a
killed driver. Executors now delete as they exit, if the driver's port has closed. An executor that is merely let go must not, since its files may still be needed.
