# FT3. Three more scenarios of faults failed on four cores

Status: open

On four cores, `each-site` lost three leases in a failover of 9 s, `archive-s3` did not catch up in time, and `grab` did not start. They passed on 14 cores, which settles nothing. [The last checks](../last-checks.md) have the runs.

## What four cores are spent on

A model ran each once more on four cores, and read each thread's time from `/proc`. None is cured. [The runs](../renewals-in-overload.md#every-run) are listed with the others.

| scenario | what happened | where the time went |
| --- | --- | --- |
| `grab` | FAILED: it did not start. Its 48 nodes took 110 s to listen, and the first cell had a leader after 175 s. | Each node had 8% of a core. Connections and polls timed out and were dialled again, 2,800 times. The replicas' periodic chores took one of the four cores. |
| `each-site` | FAILED at both of the sites that it reached before it was stopped. The second failover took 18 s, and 3 of 11 leases ran out. | The election began after 1.2 s, and its winner led 9.8 s later. It had a third of a core, and each of its busy threads 7%. Ratis's threads needed about 0.7 s of CPU in that time. |
| `archive-s3` | No verdict. Adding the archive restarts 15 replicas in turn, at 50 s each, and it was stopped after the second. | The plain traffic kept 3.8 cores busy. No cell had reported a problem of its archive by then. |

The chores ran in a scheduled pool, which woke several threads for each step. With a sleeping thread for each, they take 2.1% of a core at a replica. In `grab` they had taken 2.6 to 3.0%, with another load, so the gain is rough.

**What is left.** With no fault and 50 queries a second, the event loops take 1.5 cores, and Ratis and the chores another 0.9. That has to fall by about half before a successor has room to start.
For `archive-s3`, by reading: segments are uploaded one at a time, in over ten calls each, and the archive counts as whole only if the replicas agree on its events within the same 2 s.
