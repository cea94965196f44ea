# AC11. With weights, a waiting preemptible job keeps 45% of a site idle

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** preemption.md (F16): preemptible work uses only spare, and "an urgent query is then admitted at once". tenants.md (Q25): "up to a tenth of the capacity is kept".

**Steps.** Two tenants of weight 1. `urgent` holds 55 of 100 cores. A rigid preemptible job of 60 cores waits. `urgent` asks for 1 core.

**Expected** `admit`. **Got** `no_capacity`: "The site a has 0 cores free". `/v1/capacity` shows 55 reserved and 0 held. By hand, a plain waiter kept the same 45 cores, even with `value: 0`.

2 of 2 runs, and once by hand. Control (no weights): admitted.

**Cause.** `OwedRoom.waits` counts every waiter, preemptible ones too. `keptFrom` keeps the waiter's whole need, and the tenth only on top of that.

**Cure.** Leave out the cores and links of work on spare. For other waiters, keep to the tenth, or let the manual say "one query and a tenth".
