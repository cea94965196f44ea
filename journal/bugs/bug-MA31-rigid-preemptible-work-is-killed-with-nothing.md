# MA31. Rigid preemptible work is killed with nothing reserved

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A job is stopped for good by any gap of 2 s in its speeds, by a restart of a site's only agent, or by a cell that falls silent with a booking open. A new agent goes by the owner's guess, and a long Python call also ends such a job. A reservation at two sites can stop two jobs where one would do.

**Where it was admitted.** `journal/rigid-stops.md` (What stands in the way), `journal/preemption.md`, `docs/preemption.md`, `docs/clients.md`. The cause of `journal/bugs/bug-GR6-rigid-work-stopped-with-no-reservation.md` is "not proved".

**The code.** Code read. `core/spare/src/main/java/dev/tollgate/spare/sites/SiteReservations.java:89-104`, `core/spare/src/main/java/dev/tollgate/spare/sites/AgentDuty.java:46-88`, `core/spare/src/main/java/dev/tollgate/spare/RigidJobs.java:47-60`.

**It takes** an ordinary fault.

**A cure to try.** Let an agent hand its grants over a restart. Let Python's stand-in ask for speeds too.
