# A year of history

## The question

The [archive](archive.md) had been tried with ten million decisions. What slows down with a year's segments? At 185 decisions a second, that is about 16,000 of 64 MiB.

## Method

`up --archive file://...` founded one cell of three replicas on three sites, and `down` stopped it. A program then made up 100,000,000 decisions of `day`, dated over a year, with 2,000 leases live.
It gave them to a replica's own ledger, store, archive writer and sums for `usage`, with no log or network, and sealed segments at 830,000 B. Each replica got a copy of the last checkpoint. That took 40 minutes.

The rest used real processes, `kill -9`, and the operator's commands: `restart`, the same with the folder deleted, and `cell restore` with all three deleted. A restart or refill ended when `/health` gave 200.
Each ran once, with no traffic, on four shared cores of a machine whose load average was 40 to 105. **The sizes are exact, and the times in [the manual](../docs/archive.md#what-it-costs) are only a guide.**

| for each decision | bytes |
| --- | --- |
| in the store: segments, and their indexes | 141 and 35. This estate is smaller than `day`'s own. |
| on a replica: hashes, in ten runs | 7.44 |
| on a replica: sums for `usage`, of 20 tenants | 0.84 |
| on the restored cell's leader | 32 |

With the sums, a replica keeps 8.3 B, which misses the target of 8.

## What was checked, and what was not

After the restore, 500 random old IDs got exactly their first answers, in 14 ms at the median, and 500 new IDs were decided.
**The same check did not run after the restart or the refill.** My checker used the wrong HTTP method, and the script had destroyed the old replicas before I saw that. A rehearsal on a small cell would have shown it.

## What grows with age

- **Sums for `usage` are not part of a refill.** They took about 8 µs for each decision with the events on the heap, so a real year needs at least 13 hours of a core. In the background, a replica gives them a twentieth of one.
  The refilled leader had not answered a report of the first day when I stopped it, after 15 s. Copying the sums, or keeping them in the archive, is the cure. It is not built.
- **A restored cell's leader copies the whole exact index,** and so does each later leader. For a real year that would be about 190 GB.
- A report of one month, whose edges are archived, took 7 s. It was not profiled.
