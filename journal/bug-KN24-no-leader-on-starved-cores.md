# KN24. On starved cores, a sound cell of five can elect no leader for a minute

Status: open

In [the crash-point tests](crash-points.md) with five replicas on starved cores, 3 of 29 cells elected no leader within a minute, two of them before any crash. Six more did so in [a whole CI run](quick-ci.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Those runs kept no logs. Slow proxies between replicas have since shown two ways to it. Connections that were slow to open never got through, which is [fixed](bug-NEW2243-slow-handshakes-elect-nobody.md).
And a cell whose replicas take 2 s to answer each other decides nothing. By a reading, three fixed times stand in its way: a poll's answer counts for 1.5 s, Ratis deposes a leader that has heard no majority for 1.6 s, and `CheckQuorum` does so after 2.5 s.

**Left to try.** Let those grow with failed elections, as a vote's time does. Ratis reads its own once, at its start.

**Expected failure.** `SlowPollsTest.replicasThatTakeTwoSecondsToAnswerStillElectALeader`.
