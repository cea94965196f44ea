# DV5. A raise of the feature level that loses a race blocks a downgrade

Status: open

The topology keeps changing while the last node is upgraded from 0.3.0. A raise has been tried, and the level is still 2. A follower that is started on 0.3.0 exits with "feature_level: is 3". The raise is tried every 2 s, so this is narrow.

**Found by** a tester that was a model, on real processes.

**Cause.** `AdminHandler` gives the raise the same version as a change that is under way. The ledger refuses it, but it stays in the log, where the older release cannot decode it.

**Right.** Until the level has risen, a downgraded replica becomes ready. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts DV5`. That script has not yet been seen to show it in its present form.
