# PU4. A replay gave spare for free

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** Of eight preemptible queries, a cluster admitted one on its budget of core-hours, and the replay all eight.

**Cause.** A replay hands out spare outside the cells, and nothing sent them the notes that agents send.

**Fix.** `SpareMeters` counts each query's spare with the agents' own `GrantMeter`, and sends the notes to its cell. The ledger does the charging, so the replay has no rule of its own.

**Test.** `TenantLimitsReplayTest.spareIsChargedToCoreHoursOnce` and `ReplayAgreesIT`.

**Cost.** Only tenants with such a budget are metered, so other replays do no more work.
