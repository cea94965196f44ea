# NEW201. Three kinds of RDD can take an unseen copy for an empty folder

Status: open

A developer that was a model found them by reading, while fixing [NEW72](bug-NEW72-spark-rdd-misses-unseen-copy.md), of which they are the rest. Each shows on Spark in a test's own process.

A folder is kept at the driver's site and another, and the driver's copy is out of sight. An RDD of nothing but that folder counts 0, where it should be refused, if:

- Spark listed its files before the first `SparkSession` loaded the extension.
- Its `InputFormat` is of Hadoop's `mapreduce` API, and lists without Hadoop's path filter.
- The copy vanishes between the check and the listing that follows it at once.

An RDD that finds any file at all runs a job, and `RddFiles` checks that.

**Cause.** Spark answers for an RDD of no partitions without a job. So the only check is the one before a listing, and these pass it by or outlast it.

**Tried.** [NEW202](bug-NEW202-listings-that-were-not-checked.md) closed the cases for which Spark has a point to check at. For these, none was found: Spark calls nothing of an extension's after a listing, nor before one of the `mapreduce` API, and keeps no list of its RDDs.

**Set aside,** by argument. To refuse a session once any RDD of files exists would break programs that make their `SparkContext` first, nearly all of which are right.
To check an RDD as it is made would refuse one that is never used, and would miss a copy that vanishes later.

**Expected failures.** In `JobGateTest`: `anRddThatWasListedBeforeTheSessionIsRefused`, `aFormatOfTheNewApiThatListsWithoutTheFilterIsRefused` and `aCopyThatVanishesJustAfterItsCheckIsRefused`.
