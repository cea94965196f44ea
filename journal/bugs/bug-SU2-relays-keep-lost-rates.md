# After a restore, relays sent at the lost version's link rates

Status: fixed

Shown by a tester that was a model, on real processes: 345 Mbit/s on a link of 20. A relay takes only a higher version. The cause, the fix and the test are those of [SU1](bug-SU1-restore-reuses-versions.md).
