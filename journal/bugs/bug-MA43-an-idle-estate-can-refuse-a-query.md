# MA43. An idle estate can refuse a query that fits

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

The search misses tight packings: hundreds of unsplittable inputs, or over 64 whole GPUs among sites. Such a query gets `no_capacity` however long it waits. Some placements with whole GPUs cost twice the best.

**Where it was admitted.** `docs/placement.md` (Limits), `journal/bugs/bug-NEW3521-idle-estate-refuses-whole-gpus.md`, `journal/bugs/bug-J19-wide-queries.md`, `journal/named-resources.md`

**The code.** Code not traced. `core/placement/src/main/java/dev/tollgate/placement/flow/FlowPlanner.java`.

**It takes** plain use.

**A cure to try.** Give a waiting query a longer search on the planner threads.
