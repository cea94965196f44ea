# NEW72. An RDD of files takes an unseen copy for an empty folder

Status: open

A lead of a tester that was a model, since repeated on real processes.

A folder is kept at fra and sin, and fra's copy is out of the driver's sight. `textFile` of it counts 0, where SQL is refused.

**Causes.** `RddFiles` checked only that the driver's site keeps the folder. And Spark answers a job of no partitions by itself, so `JobGate` never sees it.

**Fixed in part.** `RddFiles` now refuses a job whose RDD has no file of such a folder, if the driver sees nothing there or a new listing finds files.
That covers a pattern that also matches other files. `RddFilesTest` failed without it. This part was not run on real processes.

**What is left.** An RDD with no partitions at all still gives an empty result. The first guess was that the check above would do: its unit test passed, and the real run still counted 0.

**Not tried, for lack of time.** A check while Hadoop lists the files, through `mapreduce.input.pathFilter.class`. It must keep an application's own filter, and Spark SQL reads that setting too.

**Test.** `JobGateTest.anRddOfNothingButAnUnseenCopyIsRefused`, an expected failure.
