# NEW500. A stale copy of equal time and size could give a wrong sum

Status: fixed

A reviewer that was a model found it, and it is the rest of [W11](bug-W11-stale-copy-of-equal-length.md).

Two versions of a file, `100000` and `700000`, were each packed, unpacked at fra, and copied to sin with `rsync -a`. fra then had 700000 and sin still 100000, with the same size and the same time to the nanosecond.

- `tar --mtime` gives every version one time. Other tools for reproducible builds do so too: those that obey `SOURCE_DATE_EPOCH`, Nix and OSTree.
- Plain `tar` does it to two versions that were written in one second, since its default format drops fractions.
- `rsync -a` skips a file of equal time and size, and so leaves the stale copy.

**Cause.** A file's version was its time and size, in the relay's ETag and in Spark's `ListedFilesRdd`. [That design](../file-versions.md) assumed that only a deliberate act gives new contents an old time.

**Fix.** Two copies are the same only if their SHA-256 is. An ETag ends either with that digest, or with a mark of one copy in one state, which costs no read.
[How copies are compared](../comparing-copies.md) has the design and what lost.

**Tests.** `DifferingCopiesTest` and `ListedFilesRddTest`. With real Spark at three sites, each on a disk of its own, a stale copy of equal time and size at sin is refused while fra is busy, and an equal one is read there.
