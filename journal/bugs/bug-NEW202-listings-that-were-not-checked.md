# NEW202. `inputFiles` and two kinds of RDD left out an unseen copy

Status: fixed

Leads of a tester and a developer that were models, left from [NEW72](bug-NEW72-spark-rdd-misses-unseen-copy.md).

| with a copy out of the driver's sight | gave | because | now |
| --- | --- | --- | --- |
| `df.inputFiles` | the other shards' files | Spark answers from its list, with no physical plan and no job. | `CheckedRelation` makes the check that `Listing` makes of a scan. |
| An RDD of Hadoop's `mapreduce` API, such as `wholeTextFiles`, that was made before the first `SparkSession` | no rows | It gets the checking filter when it broadcasts its settings, which it had done. | `RddListings` adds the filter to the settings that are already broadcast. |
| An `InputFormat` of the `mapred` API that lists without Hadoop's filter | no rows | The check was in the filter. | It is also made when `HadoopRDD` asks for credentials, just before it lists. |

Some RDDs still escaped. The fix of [NEW201](bug-NEW201-rdd-listed-without-a-check.md) replaced these two for RDDs, and their tests.

**Set aside,** by reading. A rule of the optimizer cannot tell who wants the plan, which a DataFrame makes only once. A wrapper of Spark's file index would hide its class from the rules that prune partitions.

**Test.** `ListingTest.theInputFilesOfADataFrameAreAllOrRefused` and `soAreThoseOfATable`; `JobGateTest.anRddThatWasMadeBeforeTheSessionIsCheckedToo` and `soIsAFormatOfTheOldApiThatListsWithoutTheFilter`. Each fails without its fix.
`testing/spark/run safety` checks on a real cluster that `inputFiles` is refused, and is plain Spark's once the shard is back.

**Cost.** One more of Spark's private fields is replaced. `inputFiles` of a catalog table lists its partitions twice, and an RDD of the `mapred` API looks into a copied folder twice.
