# NEW72. An RDD of files took an unseen copy for an empty folder

Status: fixed

A lead of a tester that was a model, since repeated on real processes.

A folder is kept at fra and sin, and fra's copy is out of the driver's sight. `textFile` of it counted 0, where SQL is refused.

**Causes.** `RddFiles` checked only that the driver's site keeps the folder. And Spark answers for an RDD of no partitions by itself, so `JobGate` never sees it.

**Fix.** `RddListings` checks as Hadoop begins to list an RDD's files, through a path filter that then calls the application's own. Spark keeps no failed listing, so the same RDD works once the folder is back.
`RddFiles` checks each job as well, for an RDD that was listed before the session started.

**Wrong guess.** That the check of each job would do. Its unit test passed, and the real run still counted 0.

**Set aside,** by reading. A filter in the application's Hadoop settings is lost when the application sets its own, or gives an RDD other settings.
A subclass of Spark's scheduler would see an empty `count`, but not `take` or `isEmpty`, which submit nothing.

**Test.** `JobGateTest`. Its expected failure is now an ordinary test.

**Rerun,** on real Spark with a disk for each site: `textFile`, `wholeTextFiles`, `binaryFiles` and `newAPIHadoopFile` are refused, for `count` and `isEmpty`, and with a filter of the application's.
All four count 0 for a truly empty folder, and the right rows with and without that filter. SQL still obeys the filter.

**Cost.** Two more of Spark's private fields are replaced. A `JobConf` that an application gives to `hadoopRDD` afterwards names the extension's filter.

**The rest** is [NEW202](bug-NEW202-listings-that-were-not-checked.md) and [NEW201](bug-NEW201-rdd-listed-without-a-check.md), whose fix replaced this one.
