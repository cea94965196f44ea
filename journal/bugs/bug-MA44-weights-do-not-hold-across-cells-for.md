# MA44. Weights do not hold across cells for large queries

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Where one or two queries fill a site, tenants in different cells are not held to their weights at all. A real run missed the 10% aim, and each new leader or topology starts all tenants level. The manual says only "off by one query".

**Where it was admitted.** `journal/weights.md`, `docs/tenants.md` (Weights)

**The code.** Code not traced. `core/admission/src/main/java/dev/tollgate/admission/waiting/OwedRoom.java`, `core/spare/src/main/java/dev/tollgate/spare/WeightedTurns.java`.

**It takes** plain use.

**A cure to try.** Keep each tenant's past use at the resource's owner, and in the log's notes.
