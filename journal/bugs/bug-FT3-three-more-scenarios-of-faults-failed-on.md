# FT3. Three more scenarios of faults failed on four cores

Status: open

On four cores, `each-site` lost three leases in a failover of 9 s, `archive-s3` did not catch up in time, and `grab` did not start. They passed on 14 cores, which settles nothing. [The last checks](../last-checks.md) have the runs.
