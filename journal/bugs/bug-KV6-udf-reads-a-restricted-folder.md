# KV6. A UDF reads a restricted folder wherever it is mounted

Status: fixed

A reviewer that was a model found it by reading. The test showed it: at fra, a UDF returned the text of a file that must stay at sin.

**Cause.** The extension sees no read by `java.io`. The manual advised against such mounts, and nothing checked.

**Fix.** [A driver or executor does not start](../spark-leaks.md#forbidden-mounts) where it could read a folder that is forbidden at its site.

**What cannot be cured.** The check proves a wrong set-up, and cannot prove a right one. No process can find every other path to the same files, or foresee a later mount or a later file's permissions.
A folder that is missing or empty at the start passes, since a host without the mount looks the same, so the check [is now repeated](bug-MA7-folders-checked-only-at-the-start.md). Only the host or the store sees each read.

**Test.** `ForbiddenFoldersTest`, and `readersDoNotStart` in `testing/spark/run sessions`. HDFS and S3 were tried only with stand-ins for their denials.
