# MA30. In a flood under many names, a light tenant is refused 3 times in 4

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

Once 500 tenants have queries open, a node cannot tell a light tenant from the flood. Without tokens, a flood of batches of renewals also gets other callers' batches 429, and a holder that floods its own renewals gets 429 too.

**Where it was admitted.** `journal/lease-path.md` (What stands in the way), `docs/tenants.md` (Fair shares), `docs/performance.md`. It is the rest of `journal/bugs/bug-NEW3360-flood-under-many-names.md`.

**The code.** Code not traced. `runtime/server/src/main/java/dev/tollgate/server/routing/Throttle.java`, `core/admission/src/main/java/dev/tollgate/admission/scheduling/Intake.java`, `runtime/server/src/main/java/dev/tollgate/server/http/Room.java`.

**It takes** an overload.

**A cure to try.** Favour listed tenants, and those that were answered before the flood. Share by token first.
