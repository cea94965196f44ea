# NEW5460. Renewals for a lost cell cost a sound cell's leases

Status: fixed

A Java client had seven leases at each of 30 sites of a cell that was then lost. It also lost four of its five 10 s leases in a sound cell.

**Found by** a model that reviewed the cure of [NEW5420](bug-NEW5420-slow-commits-cost-every-lease.md). It was shown with fake nodes in virtual time, and not on a real cluster.

**Cause.** Renewals may hold 128 connections to a node, and their lanes took turns for them. Since that cure, a try for a lost cell keeps its connection for 11 s, where it had been 3 s. With TLS the bug is older, since renewals then had only 16 connections.

**Fix.** A lane of renewals that holds no connection goes first, and may pass the 128, up to 192. Four cases of `LostCellTest` fail without it.

The table has the least time that was left of five 10 s leases in the sound cell, in the minute after the loss. Each is one run.

| lost sites, leases at each, their length | scheme | b067fadb | with patient tries | with the fix |
| --- | --- | --- | --- | --- |
| 30, 7, 10 s | http | 5.7 s | 4 lost | 6.7 s |
| 30, 100, 90 s | http | 4.8 s | 5 lost | 6.8 s |
| 150, 5, 30 s | http | 3.5 s | 5 lost | 6.7 s |
| 150, 5, 30 s | https | 5 lost | 5 lost | 6.5 s |
| 300, 5, 30 s | http | 1.5 s | 5 lost | 5 lost |

**The cost.** While many sites are lost, renewals can hold 192 of a process's 256 connections to a node. The last row is [NEW5461](bug-NEW5461-hundreds-of-lost-sites-hold-every-connection.md).
