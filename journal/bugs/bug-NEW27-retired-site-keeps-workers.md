# A kit with workers could not drop the machines of a retired site

Status: fixed

Found by a tester that was a model. `configure` insisted on a host for its worker, so the dead machine went on getting keys.

**Cause.** Every site got its workers and relay, whatever its state.

**Fix.** A site with no hosts, which only a retired one may be, gets none.

**Test.** `KitTest.aRetiredSitesWorkersGoWithItsHosts`. Its case was run again on real processes, and holds.
