# NEW2367. A copy at a site without Spark failed every scan of its folder

Status: fixed

A tester that was a model found it on real processes. The error was a `NullPointerException`.

**Cause.** Since NEW500's fix, the driver asks each copy's relay for its digest, and knew the relays only of sites with Spark.

**Fix.** Such a site may have `relay` as its only setting. Without it, the error names that setting.

**What lost.** To skip that copy would read a stale one in silence. To make its digest on the driver would move the files past the relays.

**Cost.** An application of 0.4.0 with such a folder needs the setting.

**Test.** `SettingsTest.aSiteWithoutSparkNeedsOnlyItsRelay`.
