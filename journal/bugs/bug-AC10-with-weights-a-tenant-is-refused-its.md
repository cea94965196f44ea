# AC10. With weights, a tenant is refused its own idle guaranteed cores

Status: fixed

A tenant held 25 of its 50 guaranteed cores, and was refused 10 more as `over_quota` while a sibling with a weight waited. Found by a tester that was a model, on real processes.

**Cause.** `OwedRoom` kept room for the sibling out of the department's whole `max_cores`, which includes the cores that are kept for guarantees.

**Fix.** It keeps room only in the quota's `unkept-cores`, as it does in a site's shared pool.

**Cost.** None.

**Test.** `WeightsTest.aWaitingSiblingKeepsNoTenantFromItsOwnGuarantee`.
