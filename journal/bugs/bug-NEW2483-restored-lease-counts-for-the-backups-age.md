# NEW2483. After a restore, `usage` counts the backup's leases for its whole age

Status: fixed

Found by a tester that was a model, on real processes. A whole cell was restored from a backup of a week ago, with `--accept-data-loss`. A query that had run for seconds counted 1,680 core-hours, and `history` gave it a week.

**Cause.** Its completion was among the lost records. Lease time stands still while a cell is down, and reports count cores from an admission to its release. Any long outage of a whole cell does the like.

**Fix.** No event shows a renewal, so the leader [states each outage](../stated-time.md). A lease counts for at most its `lease_s` of it, in `usage`, `history` and the web page. Outages from before level 5 were not recorded, and still count in full.

**Test.** `ReportedTimeTest.aLeaseDoesNotCountForAnOutageThatOutlastsIt`, `UsageIndexTest.anOutageReachesBlocksThatWereSummedBeforeItAndEachLeaseCountsForItsOwnPartOfIt`, and `usage_dates.py outage`.
