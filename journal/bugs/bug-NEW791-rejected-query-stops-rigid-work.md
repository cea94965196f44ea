# NEW791. A query that is then rejected stops rigid work

Status: open

A rigid job had 55 of a site's 100 cores. A query asked for 60 there and at a paused site. It was rejected as `unreachable`, yet the job was stopped. Found by a tester that was a model.

**Cause.** `ReservationReports` gives one figure for what is committed and what is only booked. The site stops rigid work on that figure, and a stop cannot be undone.

**Why it is open.** The probe that proves a site alive also tells it of the booking, which is what bounds taking spare back to 3 s. A report after the commit could be lost.
A fix needs two figures, and a rule for a booking whose outcome the site never hears. None was tried.

**Test.** `NeedlessStopsTest.rigidWorkOutlastsARejectedQueryThatWouldHaveNeededItsCores` is expected to fail.
