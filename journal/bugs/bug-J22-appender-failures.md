# Two failures of Ratis's appender were never traced

Status: fixed

Seen by a model in the logs of fault tests: once an append began at index 0 but named a later entry as the previous one, and once an appender failed as it lowered a follower's next index. Every replica
caught up all the same. A tester that was a model found the likely cause by reading.

**Cause.** To forget what an emptied follower had acknowledged, `Appender` calls `setSnapshotIndex`, which also sets the next index to 0. That ran outside the appender's lock, while another thread built a
request. An index that drops to 0 between two reads gives the first failure, and one that is set back gives the second. I have not reproduced either, so this is an explanation, and not a trace.

**Fix.** The next index is put back under a monitor that the building of requests shares.

**Test.** `AppenderTest`, which fails on the old code.
