# NEW2243. Replicas whose connections took over 3 s to open never elected a leader

Status: fixed

Found by a model that was looking for the cause of [KN24](bug-KN24-no-leader-on-starved-cores.md), with replicas in one process behind slow proxies.

**Cause.** A poll had 3 s, and one that timed out closed its connection. So the next began the handshakes anew, with no more time.

**Fix.** A poll that follows a timeout has twice as long, up to 12 s.

**Test.** `SlowPollsTest.replicasWhoseConnectionsTakeLongerToOpenThanAPollMayStillElectALeader`.

**Cost.** After a cut that drops packets in silence, a replica may be polled again some seconds later than before.
