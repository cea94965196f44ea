# AC10. With weights, a tenant is refused its own idle guaranteed cores

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** tenants.md (Q18, Q23): guaranteed cores are "kept for the tenant in each ancestor's `max_cores`". guarantees.md: "A tenant's guaranteed cores are kept for it".

**Steps.** `dept` has `max_cores: 100`. Under it, `dash` is guaranteed 50 and holds 25. `batch` has `weight: 4`, holds the other 50, and has a query of 40 waiting. `dash` asks for 10 more at its site, and may wait 15 s.

**Expected** `admit`. **Got** `over_quota` on `cores:dept` with `free: 0`, though 75 are reserved. It lasts as long as the batch waits, and the batch can never use those cores.

2 of 2 runs, and once by hand. It needs `dash` to hold more than its weighted part, here 20. Control (no weights): admitted.

**Cause.** `OwedRoom.waits` turns a site into its shared pool, but takes `cores:dept` as it is, and that includes `kept-cores:dash`. `keptFrom` then withholds all that is free of it.

**Cure.** Turn a divided quota into its `unkept-cores`, as a site is turned into its shared pool.
