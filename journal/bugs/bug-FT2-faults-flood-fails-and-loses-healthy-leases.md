# FT2. faults flood fails, and loses healthy leases

Status: open

On 0.6.0, `tollgate faults flood` lost 100 of 300 healthy leases, on 12 cores that the host often held back. The leader's rehearsal shared its one core throughout.

A model's three runs on four cores, two of them before any fix, kept every lease. So the loss itself was not repeated: it may need a host that withholds the core.
The rehearsal's share was repeated, and is [fixed](bug-NEW5421-rehearsal-takes-a-busy-core.md). So is [the likely way from slow commits to lost leases](bug-NEW5420-slow-commits-cost-every-lease.md).
It stays open with [FT1](bug-FT1-faults-starved-leader-fails-and-loses-healthy.md), since a leader that is as short of CPU can still stall. [The entry](../renewals-in-overload.md) has the runs.

**It was repeated after the speed work.** One run on four cores lost all 300 holders, while four more scenarios and CI shared the machine. With three scenarios beside it, that code and the code before it each kept all 300, once. The older code was not run under the heavier load, so it is not known whether the speed work made this worse.
