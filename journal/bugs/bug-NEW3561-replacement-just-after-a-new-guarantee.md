# NEW3561. A replacement that is logged just after a new guarantee fails the simulation's check

Status: open

`bin/tollgate simulate --show 12000641` fails `TenantPromisesKept`.

A job holds 17.9 cores of s2, on loan. One change cuts s2 from 28 cores to 4, and guarantees 0.25 of them to another tenant. 3 ms later in the same log, the job is replaced by one of 8.6 cores, which is not marked as a shrink.
The check binds every admission after the change but a shrink, and so wants it to fit in 3.75 cores.

The replacement only gives cores back, and the site has yet to drain, so nobody has less than before.

**Likely cause, not proved.** It was planned before the change, and waited for its probe. `Booking.missesALimitOf` plans again for a new limit, but not for a lower one.
`NeverOverbooked` allows for that by the version that a query was planned under, and this check does not.

**Cures.** Plan again when a site's division changes, which would make this one a shrink. Or have the check go by the version of the plan, if a query that races a change counts as an earlier one.
