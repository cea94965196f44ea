# NEW525. The import called a running job an unreadable row

Status: fixed

Found by a tester that was a model. A job with an empty duration and `End=Unknown` should be left out.

**Cause.** `reasonToLeaveOut` asked whether the duration's column exists, and not whether it has a value.

**Test.** `DialectsTest.aRunningJobIsLeftOutThoughTheFileHasAColumnOfDurations` failed before.
