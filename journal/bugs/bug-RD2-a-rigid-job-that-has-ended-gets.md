# RD2. A rigid job that has ended gets another rigid job stopped

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks F19 and L7 (preemption.md, api.md): rigid work is stopped only for reservations, and a replaced query is completed in the same step, the two sharing one room.

**Steps** (`ended_job_stops_another.py`). A site of 100 cores runs two rigid preemptible jobs of 50, of two tenants. The one with the higher `value` is replaced by a query that reserves the same 50 cores.
Its holder completes the old ID half a second later. With the argument `complete`, the job is instead completed at another node than the one that gave its speeds, and a new query then reserves 50 cores.

**Expected:** the other job runs on, since 50 reserved and its own 50 fit. **Got:** it is stopped as `reclaimed`, and its work is lost. That was so in 4 of 4 tries, and 3 of 4 with `complete`. With the old ID completed at once it was 2 of 5. The control, which leaves 6 s before the reservation, had 0 of 4.

**Cause.** The site still has the ended job's claim. `Speeds.overhear` looks only at the answer's own ID, so a replacement does not end the old ID's entry, and a node learns of an ending elsewhere only by its read each 1.75 s.
The leader's report of the new reservation comes first. `RigidJobs.stopExcess` then keeps the ended job, and stops the live one.

**Cure to try.** Have the leader's report name the rigid queries that it has released in the last seconds, and drop their claims before choosing victims. The report and the release are then never out of step.
