# The trial of Kubernetes Jobs trusted a release's date after a long silence

Status: fixed

`testing/kubernetes/trial full` failed on starved cores: 13 pods of six Jobs seemed to have run up to 25 s past their releases.

**Cause.** It was the checker. One cell had no leader from 12:50:24 to 12:50:47. Its next leader dated its first events 12:50:23 and 12:50:24, and those after them 12:50:55.
That is by design: until the sites have answered, a leader takes its own date only up to 25 s past the last proven one. See [budgets' days](../budget-days.md). The checker assumed 20 ms.
Nothing bounds how early an event's date can be, short of the start of the silence. The 30 s in [the guarantees](../../docs/guarantees.md#assumptions) are an assumption about agents' clocks, and no promise about events.

**Fix.** The trial now reads each cell's history twice a second. A release that it first sees over 10 s after its date came at some time between the two.
If a pod ended between them too, the trial cannot tell which came first, and fails as `undecided`. So a long stall can still fail it. A planted fault checks that verdict.
Only the case below is exempt: it checks that the lease is held, freezes the cell, and wakes it after the pod has ended.

The first fix counted every such release from when it was seen. A second reader found that this also excused a real early release, if the trial's own reader had stalled.

**Test.** `trial a_job_ends_while_its_cell_is_silent` freezes a cell for 27 s. Its release was dated 28 s early, before the pod's end. With a freeze of 24 s the date was right.
