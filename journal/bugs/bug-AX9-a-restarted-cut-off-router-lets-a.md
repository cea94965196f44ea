# AX9. A restarted, cut-off router lets a preemptible query run on

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 2. It takes two faults.
- **Promise:** rigid work stops if its speed cannot be confirmed for 2 s, and an urgent query has its cores within 3 s (preemption.md). The manual excepts only a router that is down.
- **Steps:** run a preemptible statement. Restart the router while the node that it calls is paused. Reserve 60 of the site's 64 cores through another node.
- **Expected:** the running router kills the query. **Got:** it runs on for as long as was watched, 20 s and more, and is killed only once the node answers.
- **Repeats:** 2 of 2, one of them by hand. With no restart, the query is killed.
- **Cause:** until a lease is resumed, `SiteWatch.killIfDoomed` goes by `surelyHeldUntilNanos`, which is the 15,300 s in the ID. `isRigid` needs the record.
- **Cure to try:** mark preemptible leases in their IDs, and kill such a query when its resume fails.
- **Script:** `trino_restart_keeps_spare.py`
