# NEW500. A stale copy of equal time and size can give a wrong sum

Status: open

A reviewer that was a model found it, and it is the rest of [W11](bug-W11-stale-copy-of-equal-length.md). The tools below were run on ext4, with files only. That Spark then sums the stale copy was read from the code.

Two versions of a file, `100000` and `700000`, were each packed, unpacked at fra, and copied to sin with `rsync -a`. fra then had 700000 and sin still 100000, with the same size and the same time to the nanosecond.

- `tar --mtime` gives every version one time. Other tools for reproducible builds do so too: those that obey `SOURCE_DATE_EPOCH`, Nix and OSTree.
- Plain `tar` does it to two versions that were written in one second, since its default format drops fractions.
- `rsync -a` skips a file of equal time and size, and so leaves the stale copy. Neither it nor `cp -p` makes a collision. They pass one on.

**Cause.** A file's version is its time and size, in `FileVersion.etag` and in `ListedFilesRdd`. [That design](file-versions.md) assumed that only a deliberate act gives new contents an old time.
The last release had the same ETag on disks, and its Spark compared only lengths.

**Why it stays.** The cure is a digest, and there was no time to build and test one.

**Cures,** weighed by argument and not built.

| cure | what it leaves or costs |
| --- | --- |
| Copy with `rsync -ac`, as the manual now says. | It replaces a stale copy, but between two runs that copy still passes. It is advice, and no fix. |
| Add the relay, the inode and the change time to the ETag, and compare that part only at the relay that issued it. | It is cheap, since `FileStamps` has both, and the change time differed in every run above. It covers one copy only. |
| A digest of the contents, cached by inode and change time. | It covers all copies, for one whole read of each version. |
| Refuse times in whole seconds in a folder with several copies. | It catches `tar` and fixed epochs, but also refuses mounts of S3. |

**Expected failure.** `DifferingCopiesTest.twoCopiesOfEqualTimeAndSizeButOtherBytesDoNotBothSatisfyOneIfMatch`.
