# RV7. A relay without CAP_LEASE was healthy, and refused reads

Status: fixed

A reviewer that was a model found it by reading.

**Cause.** `/health` checked only each folder's file system.

**Fix.** It also asks about one file of each folder that is not immutable, as a read would.

**Test.** `FileStampsTest.aRelayThatMayNotAskAboutItsFilesIsNotHealthy`.
