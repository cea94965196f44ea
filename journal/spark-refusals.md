# Three refusals in place of three guesses in Spark

The extension guessed where a model's save ended, which plans would later be sampled, and through which classes a program would write. Each fix left a smaller bug, and seven were still open.
Now it refuses each case before anything changes, and names the remedy. Its main sources went from 13,450 lines to 12,775. The options below lost by argument, and none was built.

## Saved models

MLlib deletes the old model, and then makes a write for each part. Nothing marks the end, so no rule could say whether a refusal should put the old model back.
An overwrite of a path that holds anything is now refused. An empty folder may be overwritten, since programs often make one first. Users lose saving in place.

Every writer, Python's too, deletes through `FileSystemOverwrite`. The extension loads that class itself, with a call added before the delete, by the Javassist that Spark ships.
If the class was loaded before the first session, the session is refused. The extension runs on one version of Spark, so the class's code is known.

| option | why it lost |
| --- | --- |
| Keep the subclass of each file system, and refuse a final class | It stops programs that save no model. It also misses a class that a session names later, which [lost a model too](bugs/bug-KV8-final-file-system-loses-a-model.md). |
| A Java agent | It needs a new option on every driver. |
| Remove the parts of a refused save to a new path | That needs the same guess about where a save ends. |

## Buckets

A bucket mixes the files of several folders. To keep plain Spark's partitions, the extension read such a table whole at one site where it foresaw a sample, and followed other rows through caches and RDDs to refuse their samples.
Now Spark plans as it always does, and a plan that still reads by bucket, or skips buckets for a filter, is refused. With `spark.sql.sources.bucketing.enabled=false`, plain Spark ignores buckets too, so the two agree.
Users must set that for joins, groupings and filters by the bucket's column, which ran before. They lose bucket pruning.

| option | why it lost |
| --- | --- |
| Turn the setting off for the user | A seeded sample would silently differ from what the same program gives in plain Spark. That was [EN10](bugs/bug-EN10-sample-of-a-bucketed-table.md). |
| Refuse every bucketed table | It would stop queries for which Spark ignores the buckets anyway. |
| Refuse only where the partitions can be seen | A DataFrame keeps its first plan, and may become an RDD later. |

**A wrong guess.** A first test expected `CLUSTER BY` the bucket's column to be refused. Spark keeps that shuffle and ignores the buckets, unless the numbers of partitions are equal.

## Copies

Only the host or the store can refuse every write. So each driver and executor checks, as it starts, that it could not write a folder that has several copies.
Spark starts executors before the first session and loads no SQL extension there, so the check is a plugin. A session is refused if it has such a folder that the plugin did not see.

A local folder must be on a read-only mount, by `/proc/self/mounts`. A missing one is judged by the mount that would hold it, so a program cannot make it later. Another store must deny a trial write.
Folders with one copy are not checked, even at another site: a write there leaves no other copy behind, and a table format may need to make it.

| option | why it lost |
| --- | --- |
| Ask for write permission at the folder's top | It says nothing of the files below, and an owner can change it. |
| Ask for each file | Each executor would walk the whole lake, and the next sync brings new files. |
| Java's `FileStore.isReadOnly` | It finds a mount by its device, which a bind mount shares, and it can hang on a lost mount. |
| Hadoop's `FileSystem.access` | S3 has no such permissions, and reports every path as writable. |
| Check before each task, with no plugin | An overwrite has deleted its old rows before its first task. |
| Compare the copies at each read | Only listed files are compared, and the next sync erases a stray write. |

**What real processes showed.** A plugin's `hostname()` throws in an executor, so none started. And Spark lists an executor before its plugin has run, and replaces each that fails, so a refused one is listed much of the time.
An overwrite could have counted on it, and deleted its old rows. So an executor at the driver's site counts only once it has reported that it passed.

**What is not checked.** A second, writable way to the same files, and a store's permission on a subfolder. The stores were tried only with a stand-in.

**Tests as root.** The trials start each Spark process in user and mount namespaces of its own, with a read-only bind mount. That needs no root, and binds root too.
