# activity counted listed tenants as unlisted

Status: fixed

Found by a tester that was a model. With 500 listed tenants active, the first unlisted one was `(others)`.

**Cause.** `Activity.hasRoomFor` counted all tenants.

**Fix.** It counts only the unlisted.

**Test.** `ActivityTest.listedTenantsTakeNoPlaceOfAnUnlistedOne`. Its case was run again on real processes, and holds.
