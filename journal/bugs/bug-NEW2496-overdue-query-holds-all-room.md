# NEW2496. All free room is held once the query that is waited for is overdue

Status: fixed

Two testers that were models found it on real processes, at another cell's site. Of 320 cores, 160 were in use and 256 were waited for. A query of 30 was refused with "0 cores free", where 64 should go to anyone.

**Cause.** A hold's start is fixed at its plan, but an overdue query's expected end keeps moving later. The next review then counts on no release, and holds all that is free.

**Wrong guess.** That the owner and the borrower each held the amount. With a query that was not overdue, the simulation did not show it.

**Fix.** A bid says which planned ends it counts on, and cells state planned ends in place of expected ones. Those do not move, so a query is counted on until it ends, or the waiter is planned again.

**Dropped on paper.** The review could move the start too. But queries that end by the start may use the room, and each of their overruns would move it again.

**Test.** `WaitersTest.noMoreRoomIsHeldOnceTheRunningQueryIsOverdue` was the expected failure. It now also spreads the three queries over the cells. It was not run again on real processes.

**Cost.** One more field in a bid. Holding too much also helped large queries a little. These are single replays of the public traces, with seed 1 and `max_wait_s` 300, before and after:

| trace | value refused, % | work admitted, % | of the largest 1% of queries, admitted, % |
| --- | --- | --- | --- |
| `alibaba` | 1.03, 1.02 | 48.8, 49.0 | 60.0, 59.9 |
| `facebook` | 2.05, 2.05 | 74.1, 73.5 | 76.5, 74.1 |
| `lcg` | 4.30, 4.36 | 82.5, 82.5 | 90.1, 89.8 |
| `ctc` | 1.24, 1.30 | 86.6, 86.4 | 93.2, 93.3 |
