# RD5. A replacement stops rigid work though another site is free

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks F18 (preemption.md): "New reservations avoid preemptible work if that adds nothing to their bill."

**Steps** (`replacement_stops_rigid_work.py`). A rigid job fills `fra`, and 40 of `ams`'s 100 cores are reserved. A query of 30 cores at `lon` is replaced by one that can run at either for nothing.

**Expected:** it goes to `ams`. **Got:** it goes to `fra`, and the job is stopped. That was so in 6 of 6 tries, in two runs. The control, the same query with no `replaces`, stopped nothing in 3 tries.

**Cause.** `AttemptPlanner.aroundRigidWork` returns at once if `attempt.replaces`. Prices ignore preemptible work, so its site looks the emptiest, and every query that moves is drawn to it.

**Cure to try.** Plan replacements around rigid work too. Leave the old query's own room and claim out, as `Room.spareToShare(resource, replaces)` can.
