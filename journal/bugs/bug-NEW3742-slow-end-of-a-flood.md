# NEW3742. On four cores, waits stay high after `faults flood`

Status: open

Waits should be normal 5 s after the flood. They took 9.0 s at ad990d40, and over 12 s in one later run, where the median was 286 ms against the usual 118. No lease was lost, and both audits were clean.

**Found by** `faults flood` on four cores of a busy machine.

**Cause.** Not proved. In the first run the driver, the agents and the replicas used 3.8 of the four cores after the flood, and the driver's one event loop took 0.6 to 0.9 of a core. So the delay may be in the clients, which still hold the flood's retries.

[Three later runs](../renewals-in-overload.md#every-run) took 0.5, 4.25 and 9.25 s, after floods of 158,000, 226,000 and 450,000 queries. The flood is ten times a measured peak, which varied from 779 to 2,223 a second.
In the slowest, all four cores were over 90% busy for 12 s after the flood, just as in it. The driver took 1.5 of them and the agents 1.3, which suggests that sending and refusing retries fills the machine.

**Right.** Normal waits within 5 s. The next step is a run with cores to spare, and the leader's phases beside the clients' waits.

**No expected failure.** It is a timing, which `faults flood` reports as a missed target.
