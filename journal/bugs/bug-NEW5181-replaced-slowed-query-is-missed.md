# NEW5181. A replay counts a slowed query that is resized as missed

Status: open

**Found by.** A model's reading, while it fixed the bugs of the offline tools.

**How it showed.** Only in a test. A query with a floor under 1 and its replacement count as one miss, though the replacement ends in time. With a full reservation they count as none.

**Cause.** `Speeds.release` ends the old query as unfinished, whatever released it.

**Cure to try.** Tell a replacement from a stop in `Run.Listener`, and count the line once. The bill and the `--speeds` file must follow. It was not tried.

**Expected failure.** `TenantLimitsReplayTest.aSlowedQueryThatIsResizedIsNotMissed`.
