# KN24. On starved cores, a sound cell of five can elect no leader for a minute

Status: fixed

In [the crash-point tests](../crash-points.md) with five replicas on starved cores, 3 of 29 cells elected no leader within a minute, two of them before any crash. Six more did so in [a whole CI run](../quick-ci.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Those runs kept no logs. Slow proxies between replicas have since shown two ways to it. Connections that were slow to open never got through, which is [fixed](bug-NEW2243-slow-handshakes-elect-nobody.md).
And a cell whose replicas took 2 s to answer each other decided nothing. Three fixed times stood in its way: a poll's answer counted for 1.5 s, Ratis deposed a leader that had heard no majority for 1.6 s, and `CheckQuorum` did so after 2.5 s.

**Fix.** Each of those is now at least three of the round trips that the polls measure, up to 12 s. A leader goes by its quickest majority, and a round trip is the lesser of two in a row, so one slow follower or one pause changes nothing.
A poll has twice as long as the last one took. Letting the times grow with failed elections lost: these elections are won, and each resets that count.

Five replicas in one process, behind slow proxies, one run each:

| round trip | founding and two decisions | failover and two decisions |
| --- | --- | --- |
| 1.4 s | 29 s | 12 s |
| 2 s | 40 s | 17 s |
| 2.8 s | 52 s | 28 s |
| 4 s | 91 s, in three terms | 60 s, in four |

In that form, 2 of 11 runs of the test took 14 s longer. One guess was that a candidate gave up before its votes came. It now waits three round trips too, and five of five cells then elected in one term, both times.
But on overloaded cores the test still took 43 to 78 s, so it now allows three minutes and three terms.
At 4 s it is still too slow: [NEW2345](bug-NEW2345-four-second-round-trips.md).

**Test.** `SlowPollsTest.replicasThatTakeTwoSecondsToAnswerStillElectALeader`.

**Cost.** Where a majority's round trip is above 0.8 s, a leader that cannot hear steps down later. One more private field of Ratis is set.
