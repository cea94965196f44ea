# RV7. A relay without `CAP_LEASE` is healthy, and refuses reads

Status: open

A relay is upgraded from 0.3.0, and its systemd unit is not copied again. `/health` gives 200, and each read of another user's file in a mutable folder gives 403.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `ExposedFolders` checks the file system, but not the capability.

**Right.** `/health` fails, or the relay does not start. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RV7`. That script has not yet been seen to show it in its present form.
