# NEW791. A query that is then rejected stops rigid work

Status: fixed

A rigid job had 55 of a site's 100 cores. A query asked for 60 there and at a paused site. It was rejected as `unreachable`, yet the job was stopped. Found by a tester that was a model.

**Cause.** `ReservationReports` gives one figure for what is committed and what is only booked. The site stops rigid work on that figure, and a stop cannot be undone.

**Fix.** A report says how much of it is not yet made. That part keeps new work off, and shortens the offers of rigid work, but stops none. A site that hears nothing more for a second stops the job, since the booking may have been made.

**Test.** `NeedlessStopsTest`, `RigidWorkTest`.
