# NEW201. Three kinds of RDD could take an unseen copy for an empty folder

Status: fixed

A developer that was a model found them by reading, while fixing [NEW72](bug-NEW72-spark-rdd-misses-unseen-copy.md), of which they were the rest.

A folder is kept at the driver's site and another, and the driver's copy is out of sight. An RDD of nothing but that folder counted 0 if:

- Spark listed its files before the first `SparkSession` loaded the extension.
- Its `InputFormat` was of Hadoop's `mapreduce` API, and listed without Hadoop's path filter.
- The copy vanished between the check and the listing.

**Cause.** Spark answers for an RDD of no partitions without a job, and calls nothing of an extension's after a listing. So the extension looked at the folder beforehand, and inferred what the listing would find.

**Fix.** This was the second follow-up, after [NEW202](bug-NEW202-listings-that-were-not-checked.md), so the design is narrowed. An RDD may not list a folder that has a copy elsewhere at all. It may name its files, since Hadoop fails on a missing one.
A session is refused if the application already has an RDD of files. The path filter, the looks at the folder and each job's second listing are deleted.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| List the folder ourselves, and give the RDD the files | An RDD of the `mapreduce` API is seen only as it is made, so it would miss files that come before its first action. We are not told the format, and some read a folder as one file. |
| A file system of our own in the RDD's settings, which checks each empty listing | Executors would read through it too, and Hadoop casts the local one to its own class. |
| A last input path whose listing makes the check | `wholeTextFiles` lists its paths on several threads, in any order. |

**Cost.** `textFile` of a copied folder used to work, and is now refused: use `spark.read.textFile(path).rdd`. A program that makes an RDD of files before its session must swap the two.

**Tests.** `JobGateTest`, for seven kinds of RDD, and `RddListingsTest`.
