# NEW49. A test of refills failed by chance

Status: fixed

**How it showed.** `ResumeTest.aCutAndARestartCostNoPieceTwice` once counted 27 pieces, not 25, in CI.

**Cause.** Found by reading. A copy asks for a file's eight pieces at once, and gives up at the first that is refused. The test then ended its cut, while the last requests of that attempt were
still on their way. They were served and counted.

**Fix.** The test stops its server, and waits for that, before it ends the cut. It still requires exactly 25.
