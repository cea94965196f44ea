# AC16. A growing replacement stops rigid work that it could avoid

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** preemption.md (F18): "New reservations avoid preemptible work if that adds nothing to their bill."

**Steps.** A rigid job runs on 80 of `a`'s 100 cores. `b` has 70 free. A query of 1 core, with copies at both, is replaced by one of 60 cores.

**Expected** the job to run on. **Got** all 60 cores at `a`, for the same $0, and the job is stopped.

2 of 2 runs. Control (the same query with no `replaces`): 10 at `a` and 50 at `b`, and the job runs on.

**Cause.** `AttemptPlanner.aroundRigidWork` returns early for `attempt.replaces`. **Cure.** Skip only shrinks, and judge by what the replacement takes on top of the old room.
