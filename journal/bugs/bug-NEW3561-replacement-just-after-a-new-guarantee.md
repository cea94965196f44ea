# NEW3561. A replacement that is logged just after a new guarantee fails the simulation's check

Status: fixed

At commit ad990d40, `bin/tollgate simulate --show 12000641` failed `TenantPromisesKept`.

A job holds 17.9 cores of s2, on loan. One change cuts s2 from 28 cores to 4, and guarantees 0.25 of them to another tenant. 3 ms later in the same log, the job is replaced by one of 8.6 cores, which is not marked as a shrink.
The check binds every admission after the change but a shrink, and so wants it to fit in 3.75 cores.

The replacement only gives cores back, and the site has yet to drain, so nobody has less than before.

**Cause.** It was planned before the change, and waited for its probe. `Booking.missesALimitOf` planned again for a new limit, but not for a lower one. The room that a replacement takes over is not booked, so nothing else noticed.

**Fix.** A booking is planned again if anything that it claims has been lowered, unless it is a shrink. This one then becomes a shrink. The check is unchanged.

**Test.** `ChangesWhileSecuringTest`, which fails without the fix.
