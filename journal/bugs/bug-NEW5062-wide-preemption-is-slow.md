# NEW5062. A wide preempted Job's pods take longer to stop than their 2 s of grace

Status: open

**Found by** a developer, which is a model, while fixing [KJ1](bug-KJ1-wide-job-outlives-its-lease.md), of which it is the rest.

**How it showed.** 200 preempted pods had gone 5.3 s and 7.5 s after the urgent admission, in two runs on four cores of an overloaded machine. 5 s are promised: 3 s to be told, and 2 s of grace. Before that fix it was 30 s.

**Cause.** Each pod takes two calls to the API server, one after the other, so the time grows with the Job's width.

**Cure,** not built. Deleting first would halve the wait, but the pods could then count against the Job's `backoffLimit`.

**Expected failure.** `testing/bugs/run --scripts NEW5062`. It uses 1,024 pods, so that a fast machine shows it too.
