# A scan through a relay had wrong times, and skipped checksums

Status: fixed

A tester that was a model found it on 00a83f6. `binaryFile` gave 1970 for every file. A flipped bit, on which plain Spark fails, gave a wrong sum.

**Cause.** The relay's file system gave 0 as a file's time. It also stood in for Hadoop's local one, which checks each read against the `.crc` file beside it.

**Fix.** A task takes each file's time from the driver's listing. Where the folder's own file system checks sums, the scan fetches those of each range, and a
mismatch fails the task. All reads of a file also name one ETag.

**Test.** `RelayScanTest`: `aFileHasItsOwnTime`, `aFlippedBitFailsTheScan`, `anyRangeOfACheckedFileIsRight` and `oneScanReadsOneVersion`.

**Rerun.** `spark_answers.py file_times checksums` holds.

**Cost.** One or two more round trips for each file, and one more for each range past its first half megabyte. The sums are 0.8% more bytes. We did not time it.

We did not wrap Hadoop's `ChecksumFileSystem` around the relay's. It reads 16 KB at a time, which our stream would take for a reason to read ahead, and every
byte is billed.
