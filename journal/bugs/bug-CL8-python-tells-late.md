# CL8. Python reported a lost lease late

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With the name servers cut off too, `on_lost` came 16.7 s after the lease's end.

**Cause.** One thread both renewed and reported, and was stuck in `getaddrinfo`, which no timeout bounds.

**Fix.** A second thread only watches the clock. Names are looked up on a thread of their own, and a call that cannot wait uses
the last addresses.

**Test.** `test_a_lease_that_cannot_be_renewed_is_lost_at_its_end_and_for_good` and `test_silent_name_servers_hold_up_no_call`.

**The first case again.** Its script holds on real processes: `on_lost` comes 0.0 s after the lease's end.

**Cost.** Two threads for each lease.
