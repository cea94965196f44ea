# NEW2345. A cell whose replicas take 4 s to answer decides nothing for a minute or more

Status: open

Found by the model that fixed [KN24](bug-KN24-no-leader-on-starved-cores.md), with five replicas in one process behind slow proxies. Founding and two decisions took 81 and 91 s.
One failover took 60 s and four terms. In the other, a request had no answer for 30 s, which ended the run. No answer was wrong.

**Cause.** A start takes about 20 round trips. The failovers were not traced. Ratis gives each append a fixed 3 s, which may be why.

**Expected failure.** `SlowPollsTest.replicasThatTakeFourSecondsToAnswerDecideWithinAMinute`.
