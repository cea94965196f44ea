# NEW161. A follower with a hung disk could not tell the leader where its log ends

Status: fixed

Found by a developer that was a model, when `HungDiskTest.aFollowerInstallsACopyOnlyOnceItsWritesAreDone` failed on a busy machine. It failed one run of six on main.

**Cause.** `AppendGate` sent its replies in order, so a refusal waited behind the acknowledgement of a write that never ended. If the leader had moved past its purge point during a cut,
it never learned that the follower needed a copy, until the disk came back. Nothing was lost.

**Fix.** A refusal acknowledges nothing, so it is sent at once.

**Test.** `AppendGateTest.aRefusalDoesNotWaitForAnEarlierSync` fails without the fix. The first test is unchanged. In an instrumented copy of it, the follower copied in 6 of 10 runs without the fix, and 9 of 9 with it. It was not shown on separate processes.

**A wrong guess.** It was first put down to a load of 300.
