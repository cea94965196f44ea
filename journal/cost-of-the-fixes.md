# What the fixes of 0.7.0 cost

They add a little to the main path: a second pass of the index's filters for each new ID, a few calls for core-hours in each admission, release and batch, and a background checksum of each event in a cell with no archive.

`bin/tollgate bench peak --warm-up 15 --seconds 10` ran on a virtual machine of 32 cores, in turn for 372f7f3c and a14d606b. Every run was valid.

| pair | decisions a second, before | after | p99 in ms, before | after | seconds that the cores waited for the host, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 35,073 | 43,723 | 318 | 205 | 46 | 10 |
| 2 | 35,743 | 43,498 | 208 | 193 | 67 | 3 |
| 3 | 47,557 | 46,148 | 169 | 183 | 2 | 2 |

The host held the old build back in the first two pairs, so they show no gain. The one quiet pair has the new build 3% slower, which is within the noise. `lan` and `wan` were not timed, nor were relays, Spark or a tenant with a budget of core-hours.
