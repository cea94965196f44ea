# BK2. One weight or guarantee cuts a cell to a few decisions a second

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** Promises D9 (a decision within 2 s) and O19, at a load far below the cell's peak.

- **Steps** (`weights_slow_admissions.py [guarantee]`). 5,000 preemptible queries of as many tenants run at a full site. One idle tenant gets a weight. Then 50 more such queries come each second, for 20 s.
- **Expected.** Each is decided within 2 s, as before the edit.
- **Got.** 114 of 1,000 were decided, and the rest got 503 or 429. Another tenant's plain query, at another site, waited 22 s and got 503. At 10 a second the leader only just keeps up. At 500 a second, 90 and 95 of 10,000 were decided, and 229 with a guarantee in place of the weight. With 1,000 tenants it decides about 100 a second.
- **Repeated** 6 of 6, at those rates. Control: all were decided in time at 50 and at 500 a second, and the other tenant waited 0.25 s at most.
- **Cause,** from the leader's stacks. `UnpricedRoom.atRank` works its figure out anew at each call of `free()`, through `SpareDemand.fairPartLeft` (`FairPart.byWeight`) and `loanLeft` (`IdleGuarantees.lend`). Each builds and sorts a tree of every tenant that wants the resource. The planner calls `free()` many times in a plan, on the leader's own thread.
- **Cure.** Remember the figure by resource for one plan, and keep the division between plans. By reading, a query with a deadline that cannot buy its floor takes the same path.
