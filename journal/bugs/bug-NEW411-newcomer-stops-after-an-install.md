# NEW411. A replica that was being added could stop after it had copied a checkpoint

Status: fixed

Found by [the crash-point tests](../crash-points.md), in a run with no crash, whose disks are very slow. The fifth replica of a growing cell ended with "Ratis has shut down". No record was lost.

**Cause,** from Ratis's source, since that run kept no log. Ratis shuts down a replica whose election timer fires while its voters do not name it, so `Growth` pauses a newcomer's elections. An install sets the state first,
and the voters next. In between, the newcomer had reached its floor, and still had the five voters of its configuration file. A look at that moment ended the pause. If the disk then held up both the next look and the
leader's requests for a second, the timer fired.

**Fix.** A pause does not end during an install.

**Test.** `VotersTest.aNewcomersElectionsStayPausedWhileItInstallsACheckpointThatDoesNotNameIt` fails without the fix. It shows the pause ending. The shutdown itself was seen once, and eight more growths without the fix did not repeat it,
so another cause is not ruled out. The crash-point tests now print the error if Ratis stops for a fault in applying its log.
