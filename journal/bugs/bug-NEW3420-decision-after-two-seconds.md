# A query that may not wait is, very rarely, decided after more than 2 s

Status: open

Replay the first 17,000 queries of `testing/workloads/make.py wide DIR --seed 11 --minutes 5`. One is decided after 2.44 s. Commit 4964fb3b has one too, after 2.23 s. The decisions themselves are right.

Useless small floats made five of them, and are [gone](../quiet-loans.md#small-floats-only-for-small-queries). The last has not been traced. A guess: each wait for news sets `failedPlans` back to 0,
so the next booking gets a whole silence's time from `TimeoutPolicy.timeToSecure`, even past the deadline.
