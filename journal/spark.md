# Running Spark SQL where it was placed

## The problem

No real engine could run a placement. Spark is the nearest: it has executors on many hosts, and a physical plan that can
be read. But it decides everything that a placement decides: where tasks run, how many at once, and, through its shuffle
and broadcast, which bytes cross which link. Three things had to be held: the site, the cores, and the route with its rate.

## Holding bytes to a route

| option | outcome |
| --- | --- |
| Send Spark's shuffle through the relays, with a `ShuffleManager` | Not built. A shuffle is all-to-all, and a placement has only two legs: data to work, and work to result. It could not have been reserved. |
| Admit each stage by itself, with adaptive execution's exact sizes | Not built. A query could be refused halfway, and each stage would wait for a decision. |
| Cut the plan into fragments that need no traffic between sites, and pass files of rows between them | Chosen. It is the placement's own shape, and a fragment's output is measured before it moves. |

Files gave three things that we had not planned. A resize is exact, since the size is known. A lost site costs only its
own fragments. And the lease has a clear end, where a lazy RDD has none. The price is that work and transfer do not overlap.

Spark's broadcast goes from the driver to every executor, outside any relay. We first meant to rewrite broadcast joins as
shuffled hash joins, which cannot do a null-aware anti join or a nested loop. A `Broadcast` subclass that reads a local file
covers them all. The small table is an input at the driver's site, grouped with each shard, so Tollgate reserves its trip.

A remote file is read by replacing its scheme's `FileSystem` in that one scan's options. A scheme of our own would have
changed `_metadata.file_path`, and so the result. With `ignoreCorruptFiles`, Spark would have taken a dead relay for a
corrupt file and returned too few rows, so such scans turn it off.

## Holding tasks to a site and its cores

Preferred hosts are a wish. With a very long `spark.locality.wait` Spark keeps to it while the site has executors, and
drops it as soon as they are gone. So each task also checks its host, and fails if it is wrong. Stage-level resources
would be a hard rule, but in a standalone cluster they need dynamic allocation, and an executor for each profile.

Spark has no limit on one job's tasks. A semaphore in the task would hold slots while it waits. Instead each stage is folded
into as many tasks as there are cores, and a fragment's stages run one after another. [At first that changed results](spark-cuts.md).

## What the first runs showed

All 16 results were right at the first run. These were wrong:

- A join declared whole files, and Parquet read a third of them: 1.66 MB planned on `sin>iad`, 0.50 MB moved. A query
  held three times the bandwidth that it used. One footer for each shard now gives the columns' share.
- A site that had lost only its executors was taken for lost with its files, and the query failed although a relay could
  still serve them.
- With a transit site's relay killed, the query was placed again along the same route. Tollgate knows nothing of relays.
  `allowed_sites` keeps an input's route away from a site, but nothing does so for a result's route. After a change,
  finished outputs are therefore declared as inputs that must go to the driver's site.
- The check of the links failed on a few hundred bytes of requests, which travel against the data. They are not reserved,
  and the check now allows 8 KB for them.

## The planned time

`duration_s` sets the rates, and the relays enforce them. We did not learn it from earlier runs' wall time, since a paced
transfer takes the planned time, so each run would teach a longer one. It is the longer of the learned CPU time over the
cores, and the time that the bytes need at a share of a link.

## Overload

Plain Spark cannot use the emulated WAN, so its sites are network namespaces with `tbf` at the same rate and no delay, and
the emulator gets 1 ms. It is given block locations and a long locality wait, so it scans at the data. Its bill counts
all bytes on its links, task code included, while Tollgate's counts the relays' only. Each row is one run with seed 1, on a
machine that other work kept at a load average of 55 to 150.

| queries a second | version | Tollgate on time | plain, FIFO | plain, FAIR | bills |
| --- | --- | --- | --- | --- | --- |
| 2 | first | 185 of 240 | 240 | 240 | $0.012, $0.021, $0.021 |
| 5 | with both changes below | 300 of 555 | 73 | 142 | $0.016, $0.045, $0.039 |

We had guessed that 2 a second was an overload. It filled plain Spark's busiest link to 69%, and plain Spark won outright.
Tollgate refused 38 queries while its links carried about a quarter of their rate, for two reasons:

- A join ran as one task, which read one link after another, each paced to take the whole planned time. It now gets a
  core for each folder. Alone, it went from 7.5 s to 5.0 s.
- Every output was declared as at least 64 KB, which on these links is a tenth of the rate. That was meant to make small
  transfers quick, but the relay's burst already does. The floor is now 8 KB.

We then raised the rate to 5, which asks 170% of that link. The rate of 2 was not run again. Even at 5 Tollgate's links carry
under 40% of their rate, since a query holds them while it computes, and a relay never lends an idle rate. That is where the next
gain lies. By kind, it finished 107 joins, 21 distinct counts and 172 summaries on time, and the fair scheduler 43, 47 and 52.

## Learning sizes

The first measurement stayed 1.7 times wrong at the median, and 8 at worst, after five runs. A scan's shape held its
first path, which after pruning is a partition's, so each day was a new shape. With the table's name it is 1.2 and 1.4.
The overload runs above were made before this fix.

`testing/spark/run sizes` runs 13 statements, each time with constants that they have not had. Queries this small are
mostly fixed costs, which the default for a new shape leaves out.

| earlier runs of the shape | 0 | 1 | 3 | 5 |
| --- | --- | --- | --- | --- |
| CPU time is wrong by a factor of: median, worst | 5.6, 18 | 1.9, 3.7 | 1.3, 1.8 | 1.2, 1.4 |
| statements that were resized | 3 | 1 | 1 | 0 |
