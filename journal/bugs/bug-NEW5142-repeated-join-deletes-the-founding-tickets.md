# A repeated `configure --join` deletes the new cell's founding tickets, and prints no steps

Status: open

Rank 2: the restored cell cannot start. It takes only what the runbook calls safe.

Found by a tester that was a model, on real processes, from an earlier tester's lead.

**The promise.** Of `cell restore` and `configure --join`, the runbook says: "Both commands are safe to repeat." (deployment.md asks that the steps be taken before `configure` runs again, so the two pages disagree.)

**Steps.** Lose a cell that has an archive. Run the runbook's two commands, and run both again before taking the steps.

The second `configure` exits with 0, and prints nothing, so `> steps` empties the list of 15 steps. An operator who has kept the first list is no better off: its `found` steps skip the missing tickets in silence.
Every replica then says that it "has no founding ticket. If the cell has run before, its records are lost", and advises the override. The cell's IDs get 503. The old cell is fenced by then.

**Cause.** `Kit.write` counts a run as done once it has printed its steps. The next run takes the new replicas for old ones, and `Kit.issueTickets` deletes the tickets of those. By reading, the same follows a first `configure`, and a `cell add`.

**A cure to try.** The `found` step moves a ticket out of the kit, so tickets that are all still there show that the steps were not taken. Keep the last run's steps in the kit, and in that case keep the tickets and print those steps again. On Kubernetes tickets stay in the kit, so it may have to ask the cluster whether the cell has run, or refuse.

**Script.** `testing/bugs/scripts/join_repeated.py`. The control runs the commands once.

It showed in 2 of 2 runs, and the control held.
