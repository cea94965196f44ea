# A misspelt allowedSites was ignored

Status: fixed

A tester that was a model found it on 00a83f6. With `allowedsites`, the folder had no rule.

**Cause.** Nothing looked at the settings that were not asked for.

**Fix.** An unknown `spark.tollgate` setting stops the session from starting, and the error names the nearest known one.

**Test.** `SettingsTest`, and `Sessions.misspeltSetting` in `testing/spark/run sessions`.

**Rerun.** It has no script. That trial follows its steps on real processes, and passes.
