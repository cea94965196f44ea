# W11. A stale copy of equal length gave a wrong sum

Status: fixed

Found by a tester that was a model, on real processes. A file was rewritten at fra with the same length, and sin kept the old one. While fra was busy, the sum was the old 100,000 and not 700,000.

**Cause.** `ListedFilesRdd` took a copy of the listed length for the listed file.

**Fix.** A file's version is its length and its modification time, as for a relay. The driver states the time of its own copy once for each scan, and each task checks its copy before and after it reads it.
Through a relay the time comes from the ETag, to which every later request is tied by `If-Match`.

**Weighed.**

- The time in Spark's list of files, which costs no call. That list is kept until `REFRESH TABLE`, so it can agree with the stale copy while the driver's is newer. Delta's list has the times in its log, which a table that was once moved never matches again.
- A digest of the contents. The driver would have to read every file, restricted ones too.
- Comparing whole seconds, for file systems that keep no more. A rewrite within the second would pass.

**A wrong step.** The fix first refused every read whose answer had no ETag. That broke a fault test of a folder with one copy, behind a proxy that drops the header. Now only a folder with several needs it.

**Cost.** Copies whose times differ are refused, even if their bytes are equal. The driver makes one more call for each file that is read from another copy, 32 at a time. That was not measured.

**What it left.** Ordinary tools can give other contents the same time and size, and such a stale copy still passed ([NEW500](bug-NEW500-copies-of-equal-time-and-size.md)).

**Test.** `ListedFilesRddTest`.
