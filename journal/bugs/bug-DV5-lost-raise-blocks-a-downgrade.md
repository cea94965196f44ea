# DV5. A raise of the feature level that lost a race blocked a downgrade

Status: fixed

The topology keeps changing while the last node is upgraded from 0.3.0. A raise has been tried, and the level is still 2. A follower that is started on 0.3.0 exits with "feature_level: is 3". The raise is tried every 2 s, so this is narrow.

**Found by** a tester that was a model, on real processes.

**Cause.** `AdminHandler` gives the raise the same version as a change that is under way. The ledger refuses it, but it stays in the log, where the older release cannot decode it.

**Fix.** No raise is logged while another change is on its way through the log. It is tried again 2 s later.

**Test.** `VersionNumbersTest.noRaiseOfTheLevelIsLoggedBehindAChangeThatIsUnderWay`. The script for real processes needed a logged raise to lose its race, so it was not run again.
