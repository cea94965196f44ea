# NEW2521. A relay resumed a read from a relay of 0.4.0 in another version of the file

Status: fixed

A tester that was a model found it on real processes. The fix of [KN52](bug-KN52-new-authority-breaks-reads.md) caused it, and no release had it.

The file's relay ran 0.4.0. The authority was replaced during a read, and then the file, by one of the same size and time. `curl` exited with 0, and had 18 MB of the old version and 42 MB of the new.

**Cause.** A relay resumed on any ETag, and that of 0.4.0 is only a time and a size.

**Fix.** It resumes only on an ETag with a mark. That holds wherever on the route the old relay stands, which asking the sender for its release would not.

**Cost.** A read of a file at a relay of 0.4.0 still breaks when the authority is removed, as in that release.

**Test.** `ResumingBodyTest`, which failed without the fix. The tester's case now ends in a broken read.
