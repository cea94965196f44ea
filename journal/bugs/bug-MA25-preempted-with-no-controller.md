# MA25. With no controller, a preempted Job keeps its cores

Status: open

**Found by** a model's reading of the manual and the code.

**Cause.** Only the controller hears of a preemption. Without it, the only bound is the Job's deadline, up to 1,008 s away by default.

**Cure,** not built. A much shorter deadline for preemptible Jobs would cost a write every few seconds for each, and would fail them at a slow change of leader.

**Fixed parts.** The policy now keeps [orphaned pods under their deadline](bug-KJ8-dropped-finalizer.md), and denies tenants a forced deletion.

**Expected failure.** `testing/bugs/run --scripts MA25`.
