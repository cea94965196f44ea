# MA32. A job within its own guarantee can be stopped for a dearer one

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

The list of idle guarantees lags a reservation by up to 0.2 s, and has only the 100 largest. A rigid job within its own guarantee can then be stopped by value, though the manual says that it is stopped last.

**Where it was admitted.** `journal/bugs/bug-NEW722-stopped-within-its-guarantee.md` (last lines), `journal/preemption.md` (Idle guarantees)

**The code.** Code read. `core/admission/src/main/java/dev/tollgate/admission/liveness/ReservationReports.java:24-26,142-150`, `core/spare/src/main/java/dev/tollgate/spare/RigidJobs.java:62-91`.

**It takes** plain use, with a race, or over 100 guarantees at a site.

**A cure to try.** Send the list afresh with each report of a booking, for the tenants that have rigid work there.
