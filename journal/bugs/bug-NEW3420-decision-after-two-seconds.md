# A query that may not wait is, very rarely, decided after more than 2 s

Status: not a bug

It is no bug of its own: both cases are [NEW2487](bug-NEW2487-lost-races-delay-a-decision.md), which is open.

Replay the first 17,000 queries of `testing/workloads/make.py wide DIR --seed 11 --minutes 5`. One is decided after 2.44 s. Commit 4964fb3b has one too, after 2.23 s. The decisions themselves are right.
Useless small floats made five of them, and are [gone](../quiet-loans.md#small-floats-only-for-small-queries).

**The last is answered in time, with a 429.** A trace of it, `q11978@r2s8`, shows 51 placements that lost their room in another cell to other queries. At 1.50 s it still fitted, so no rejection was true, and it got the 429 that
[the manual](../../docs/architecture.md) names for that case. The replay's client sent it again, and it was admitted 0.82 s later. A replay counts the whole time.

The first guess was wrong: no booking got time past the deadline.

It also happens on 12 sites. In `testing/workloads/compare day tollgate`, one of 240,576 queries, `q184908@nrt`, is admitted after 2.19 s.
Its trace is the same: 20 lost races, a 429 at 1.50 s, and an admission 0.49 s after it was sent again.
