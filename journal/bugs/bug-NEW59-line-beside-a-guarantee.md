# The first in line slept through a release beside a guarantee

Status: fixed

Found by a tester that was a model, on real processes. A guaranteed tenant took its own cores while a query waited. The next release went to a later query of less value.

**Cause.** A waiter slept until so much of the whole site was free. That figure had counted the idle guarantee, which the waiter could never use.

**Fix.** At a site with guarantees it also stands in the lines of the pools that it can draw on.

**Test.** `LineAcrossLeadersTest.aGuaranteedTenantsOwnUseMakesNobodySleepThroughARelease`.

**Run again.** The tester's script holds on real processes.
