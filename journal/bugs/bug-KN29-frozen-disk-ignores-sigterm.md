# A replica on a frozen disk did not end at SIGTERM

Status: fixed

Noted in [RA1](bug-RA1-acknowledged-and-never-stored.md), and listed by a model's review.

**Cause.** Stopping syncs files, and the shutdown hook waited for that with no limit. So did a node that had failed.

**Fix.** Both wait 20 s, and then halt. The kernel may still hold a thread in an uninterruptible write, as it would after SIGKILL.

**Test.** `BoundedStopTest`, with a stop that hangs. No real file system was frozen.
