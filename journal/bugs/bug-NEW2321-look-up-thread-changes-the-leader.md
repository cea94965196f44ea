# NEW2321. Completing a replaced long lease changes the leader from another thread

Status: fixed

A model found it by reading the fix of [KN39](bug-KN39-borrower-lost-after-a-release.md). No release has it, and it was not seen on real processes.

**Cause.** The answer about an ID that has ended comes from a thread that reads the history. For the old ID of a long lease on borrowed room, that thread then joined the leader's list of waiting answers and set a timer, with no lock. It could damage either, or lose the answer.

**Fix.** The leader waits for the pin to end first, and only then starts the look-up.

**Test.** `LateInputsTest.theLookUpThatAnswersTheEndOfAReplacedLongLeaseNeedsNoLeader`, in which the answer was lost.
