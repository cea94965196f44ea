# RE9. After a pause `runuser` stayed stopped, and `run` kept the lease

Status: fixed

**Found by** a model tester. Two of four preempted commands under `runuser` never ended.

**Cause.** `runuser` was continued before its child, saw it stopped, and stopped itself again.

**Fix and test.** Those of [RE8](bug-RE8-pauses-skip-steps.md).
