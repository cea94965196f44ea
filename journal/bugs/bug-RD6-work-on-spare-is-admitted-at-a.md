# RD6. Work on spare is admitted at a site that was just retired

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** It breaks C4 and N18 (placement.md, topology-changes.md): a placement uses nothing retired, and puts no new work on a draining site. The recorded load met it first.

**Steps** (`spare_work_on_a_closed_site.py`, also with the argument `draining`). A preemptible query is submitted for a site that is 300 ms away. 50 ms later the site is retired.

**Expected:** `never_fits`, as a query that reserves gets. **Got:** it is admitted after the change is in the history and has been acknowledged, and then runs there at full speed. That was so in 4 of 4 tries, and 3 of 4 with `draining`. The control, a query that reserves, got `never_fits` in 4 of 4.

**Cause.** `Booking.missesALimitOf` and `Pipeline.stillGood` look only at what a booking reserves, which is nothing at a floor of 0.

**Cure to try.** Judge such a booking by `placement.needs`. The same test for links asks only `reserved().kbps()`, so by the code such a query can also take a removed link, or be billed at the price before.
