# W17: a slow leader keeps the lead while its cell collapses

Status: fixed

At 2,000 queries a second, a leader with syncs of 1 s, or with 3% of a core, decided a third or less for as long as that lasted. `/health` was 200, and `problems` was empty.

**Cause.** `Fitness` reacted only to a standstill, and the leader's heartbeats kept the others from electing.

**Fix.** Replicas compare their waits for the disk and the CPU, and a far slower leader hands over. See [sick nodes](../sick-nodes.md), which also has the two runs in which a starved leader took just over 5 s.

**Tests.** `CheckupTest` in virtual time, `SickDiskTest` on real replicas, and `faults sick-leaders` under load.
