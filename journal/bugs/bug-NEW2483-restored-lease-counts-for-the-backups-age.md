# NEW2483. After a restore, `usage` counts the backup's leases for its whole age

Status: open

Found by a tester that was a model, on real processes. A whole cell was restored from a backup of a week ago, with `--accept-data-loss`. A query that had run for seconds counted 1,680 core-hours, and `history` gave it a week.

**Cause.** Its completion was among the lost records. Lease time stands still while a cell is down, and reports count cores from an admission to its release. Any long outage of a whole cell does the like.

**Weighed, and not built.** No event shows a renewal, so reports cannot tell such a lease from one that was renewed for a week. The cure is an event for the outage, after which a lease counts for at most its `lease_s` of that time.

**Expected failure.** `LateDaysTest.aLeaseDoesNotCountForAnOutageThatOutlastsIt`.
