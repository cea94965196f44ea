# FT1. faults starved-leader fails, and loses healthy leases

Status: open

On 0.6.0, `tollgate faults starved-leader` lost 100 of 300 healthy leases, on 12 cores that the host often held back. A renewal had no answer for 5 s. See also [NEW3940](bug-NEW3940-starved-leader-among-busy-machines.md).

**Repeated** by a model, on four cores with nodes tuned as for twelve: all 300 leases were lost while every core was crowded. With the nodes that four cores get, the scenario passes, before and after.

**Causes that are fixed.** [No renewal outlasted a slow commit](bug-NEW5420-slow-commits-cost-every-lease.md), [the rehearsal took the core](bug-NEW5421-rehearsal-takes-a-busy-core.md), and a follower deposed the live leader.

**What is left.** With those cures the same run still lost 200 leases. A leader on a quarter of a core committed nothing for 10 s, while its optimizing compiler had a third of that. [The entry](../renewals-in-overload.md) has every run, and a guess at the cause.

To repeat it, on four cores: `TOLLGATE_JAVA_OPTIONS=-XX:ActiveProcessorCount=12 bin/tollgate faults starved-leader`.

After the speed work, one run on four cores also failed without that option: no other replica took the lead. Four more scenarios and CI shared the machine. With three scenarios beside it, that code and the code before it each passed once, and handed over after 8.2 and 8.5 s.
