# If the first two cells were lost, neither could be fenced

Status: fixed

Found by a tester that was a model. `fence` failed for both, at the one sound cell.

**Cause.** A fence went only to the first other cell that was not fenced.

**Fix.** It goes to the first that answers.

**Test.** `TopologyTest.aCellIsFencedThoughTheFirstOtherOneIsLostToo`. Its 2 cases were run again on real processes, and hold.
