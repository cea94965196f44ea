# AC13. A floor rounds a query past its quota, and an idle estate refuses it

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** tenants.md (Q10): quotas are exact. deadlines.md (F10): they count a query at full speed.

**Steps.** `max_cores: 200`, sites of 100 cores, and nine completed runs. Submit 200 cores with `duration_s: 60` and `finish_within_s: 80`.

**Expected** a floor of 0.75. **Got** `over_quota`, with 200,001 needed and "The tenant's other queries hold its quota", though nothing runs. It does not fall back on spare either.

2 of 2 runs, and 5 of 5 sizes by hand. Control (no deadline): admitted.

**Cause.** `WholeMillicores` makes the parts whole at the floor. `Placement.needs` rounds each site up again at full speed. `TenantClaims.millicores` caps that sum only for queries with named resources (NEW3460).

**Cure.** Cap it at the cores that were asked for, for every query.
