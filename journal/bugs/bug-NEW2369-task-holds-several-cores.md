# NEW2369. With `spark.task.cpus`, tasks held more than their reserved cores

Status: fixed

A tester that was a model found it on real processes. Three tasks held 12 cores under a lease of 3.

**Cause.** `Slots` counts tasks, and nothing read the setting.

**Fix.** A value above 1 stops the session from starting, and an RDD whose resource profile has one is refused.
To reserve in multiples was not built: a placement may give a site any part of a stage's cores.

**Cost.** Such an application no longer runs with the extension.

**Test.** `SettingsTest.aTaskMayNotHoldSeveralCores`.
