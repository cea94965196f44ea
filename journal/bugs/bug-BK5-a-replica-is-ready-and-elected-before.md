# BK5. A replica is ready and elected before it has applied its log

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** Promises O7 (`/health` is 200 once the replica has caught up), O13 (a new leader decides within about a second) and L3 (a change of leader costs no lease).

- **Steps** (`ready_before_applied.py`). A cell has 250,000 leases. Stop and start the second replica. When its `/health` is 200, kill the leader.
- **Expected.** The cell decides again in about a second. The third replica has applied everything.
- **Got.** The restarted replica stands after 0.2 s, wins, and leads 11 s later. Queries waited 11.2 and 10.4 s, and a holder with a lease of 5 s lost it.
- **Repeated** 2 of 2, and once more (13 s) with 200,000 leases, an emptied replica and a paused leader. Control, which waits 40 s after `/health`: 1.2 s, and the lease is kept. With SIGTERM in place of the kill (the argument `stop`), it held in 2 of 2.
- **Cause.** `RestartRule.caughtUp` looks at `log.last()`, not at what is applied. `Participant.obstacle`, `mayStand` and `ElectionTimer.turnMs` go by that and by rank. `CheckpointSchedule` lets the log grow to 16 times the ledger, so the replay grows with the leases.
- **Cure.** Be ready only once the applied index is near the commit. Tell the applied index in polls, and let a replica that is far behind give the others their turns.
