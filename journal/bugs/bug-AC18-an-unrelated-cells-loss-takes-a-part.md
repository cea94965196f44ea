# AC18. An unrelated cell's loss takes a part of a team's guarantee

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3,** since two pages disagree. tenants.md (Q19, Q23) lists three cases in which a guarantee falls short, and this is not one. loans.md does say that a lost cell's share of a quota is unusable.

**Steps.** Three cells. `dept` has `max_cores: 1000`, and its `dash` is guaranteed 600 at `a`. The site and the quotas belong to one cell. Kill a cell that has never run a query. Ask for 50 cores at a time.

**Expected** 600. **Got** 500, and then `unreachable` on `cores:dept` and `kept-cores:dash`.

2 of 2 runs. Control (the department has no `max_cores`): 600.

**Cause.** `LoanRule.GUARANTEE` keeps a site's idle guarantee at its owner for just this reason. The kept part of an ancestor's quota is a plain `QUOTA`, and is spread in standing shares.

**Cure.** Divide only the unkept part into standing shares, or add this case to tenants.md.
