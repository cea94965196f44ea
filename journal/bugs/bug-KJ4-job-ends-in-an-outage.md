# KJ4. A Job that ended while Tollgate was away kept its room for a whole lease

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** A Job completed as its cell was paused for 45 s. 90 s after that, its lease was still held, with 951 s left.

**Cause.** The release was sent once. It is [NEW3890](bug-NEW3890-a-failed-release-strands-a-jobs-room.md).

**Fix.** That bug's retries ended after one lease's time. A cell counts no time while it is down, so they now go on until they are answered.

**What is left** is [MA37](bug-MA37-killed-controller-strands-room.md): the retries die with their copy.

**Test.** `testing/kubernetes/trial a_refused_token_costs_only_time` shows the retries. No test waits out a whole lease.
