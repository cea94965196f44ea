# NEW722. A job within its own guarantee was stopped to save a borrower

Status: fixed

Found by a tester that was a model. Two tenants were guaranteed half a site each. When one reserved its half, the other's rigid job was stopped, and an outsider's dearer job ran on in its place.

**Cause.** Guarantees ordered the starts of rigid jobs, but only `value` ordered their stops.

**Fix.** Jobs that fit wholly in the unreserved guarantees of their tenant and its ancestors are kept first (`RigidJobs`). A job that fits only in part counts as a borrower, or one guaranteed core would shield a whole site. Siblings get no such precedence.

**Test.** `RigidWorkTest.onlyAJobWhollyWithinItsOwnGuaranteeOutlastsADearerOne`.

The list of idle guarantees can lag a reservation. The reserving tenant's own rigid job may then still count as guaranteed, and `value` decides as before.
