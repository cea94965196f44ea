# RS7. history_unmigrated_events goes back up after trimming

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Rank:** 3.
- **Promise:** that metric "shows what is left" (upgrades.md).
- **Steps:** upgrade from 0.5.0, with an archive. Wait until the migration has ended, and the old IDs are archived.
- **Expected:** 0. **Got:** the number of all old events, at each replica that has not restarted since its migration.
- **Repeats:** 2 of 2, and once under load, with 56,181. The control, with no archive, stays at 0.
- **Cause:** `Migration.eventsLeft` goes by the segments on the disk, and `WorkingCopy.size` still asks it after the migration.
- **Cure to try:** report 0 once the tables are dropped.
- **Script:** `unmigrated_metric.py`
