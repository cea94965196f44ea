# NEW5181. A replay counted a slowed query that is resized as missed

Status: fixed

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. A query with a floor under 1 and its replacement counted as one miss, though the replacement ends in time. With a full reservation they count as none.

**Cause.** `Speeds.release` ended the old query as unfinished, whatever released it.

**Fix.** The cluster's replay and the baselines tell the tally of a replacement. The old query counts as done, and pays for the share that it ran, as before.

**Test.** `TenantLimitsReplayTest.aSlowedQueryThatIsResizedIsNotMissed`.
