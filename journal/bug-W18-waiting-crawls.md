# W18. With many queries waiting, the leader's code crawls

Status: open

A replay of `storm` in which each query may wait for its own duration was stopped after 17 minutes. With no waits it takes under 3. A live leader runs the same code.

**Found by** a tester that was a model, on real processes.

**Cause.** Stack samples first blamed `Holds.consider`, which is only a part. We counted a cell's work in each virtual second after the first burst, with 1,800 waiting: up to 22,000 plans in vain, and 2,000 bookings that fell through, for about 100 decisions.
All cells book the same freed room, and most give way. Each such flutter looks like a release, and earns every line on that route four more plans. [KN32](bug-KN32-race-has-no-winner.md)'s fix left about 400 such bookings, and 12,000 plans.

**What was tried.** A line of over 64 was offered nothing for a second after an offer found no taker, unless the room doubled. That left 400 vain plans, but 40 virtual seconds still took 150 s of CPU.
A fifth of it was `RunningQueries.allReleasedBy`. In one second, queries were also due 4,664 times, perhaps one holder that has its room and is still refused. The change was not kept, since it alters who is admitted and did not cure the bug.

**Right.** Waits cost no more than a few times the plain replay.

**Expected failure.** `testing/bugs/run --scripts W18`.
