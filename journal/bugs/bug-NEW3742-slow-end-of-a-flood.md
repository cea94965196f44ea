# NEW3742. On four cores, waits stay high after `faults flood`

Status: open

Waits should be normal 5 s after the flood. They took 9.0 s at ad990d40, and over 12 s in one later run, where the median was 286 ms against the usual 118. No lease was lost, and both audits were clean.

**Found by** `faults flood` on four cores of a busy machine.

**Cause.** Not proved. In the first run the driver, the agents and the replicas used 3.8 of the four cores after the flood, and the driver's one event loop took 0.6 to 0.9 of a core. So the delay may be in the clients, which still hold the flood's retries.

**Right.** Normal waits within 5 s. The next step is a run with cores to spare, and the leader's phases beside the clients' waits.

**No expected failure.** It is a timing, which `faults flood` reports as a missed target.
