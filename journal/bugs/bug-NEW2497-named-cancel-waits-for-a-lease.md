# NEW2497. A named cancel of a waiting query with no name gets 202 for a whole lease

Status: open

Seed 2006710 of `simulate` shows it on 0.5.0. That seed now takes another course, so the test scripts the case. It was not run on real processes.

A job submits without the label `tollgate.holder`, and cancels under its name while the query waits. The query then fits with nobody asking, and is set aside for its `lease_s` of 74 s. The cancel is answered 202 throughout, and the simulation allows 40 s.

**Cause.** A name that the query does not carry changes nothing, as the manual says. Nothing is reserved meanwhile.

**Not decided.** The cell could forget such a query sooner, or the simulation's rule may be too strict for it. Neither was changed.

**Expected failure.** `SimulationTest.aNamedCancelOfAQueryWithNoNameIsSettledInTime`.
