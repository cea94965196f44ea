# NEW5421. The rehearsal takes cores from real work

Status: fixed

With three replicas on one core, their rehearsals took 32% of it. The leader's ran for 124 s, through a whole flood.

**Found by** a model that ran `faults flood`: see [FT2](bug-FT2-faults-flood-fails-and-loses-healthy-leases.md).

**Cause.** It ran to its end at the priority of any other thread.

**Fix.** It rests while it has to wait for its core, and ends once its replica has led real traffic. Beside a busy cell it now takes about 1% of a core. `JitWarmupTest` holds both rules. See [the entry](../renewals-in-overload.md), which has the cost.
