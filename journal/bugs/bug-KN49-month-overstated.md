# KN49. A month is overstated for jobs that are neither daily nor weekly

Status: fixed

A trace has twelve runs of a job that comes every 36 hours. The pause after the last run is not counted, so the month's bill comes out too high.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** `Arrivals` adds a pause only if it recurs a day or a week apart. It is the rest of [NEW104](bug-NEW104-advice-counts-a-night-twice.md).

**Fix.** If no pause recurs daily or weekly, `Arrivals` measures the trace's own bursts and pauses. It adds a mean pause, less the share by which the first and last bursts are cut short.
Long and uneven bursts get none, since their pauses are only lulls. Scaling by the rate of arrivals was rejected on paper: one busy day would bring NEW104 back.

**Test.** `AdvisorTest.aRhythmThatIsNeitherDailyNorWeeklyGetsItsLastPause`.
