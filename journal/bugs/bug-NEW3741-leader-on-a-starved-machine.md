# NEW3741. A leader stays on a starved machine

Status: fixed

A leader whose host took a third to half of its time fell 20 s behind, while its followers were mostly idle.

**Found by** [a run on real machines](../where-the-time-goes.md).

**Cause.** Only a leader that got under half a core counted as short of CPU.

**Fix.** Replicas state how many cores they could get: see [the entry](../starved-leaders.md). `StarvationTest` and `faults starved-leader` hold it.
