# One tenant's values shut out another

Status: fixed

Beside a tenant that stated values of a billion, 96% of a polite tenant's queries were refused, with a fifth of the site idle.

Found by a model, with `replay`.

**Cause.** Prices followed the values that were stated, and anyone can state any.

**Fix.** To one tenant, the others' values count for at most four times its own (`TenantValues`).

**Test.** `LearnedPricingTest.aTenantThatOverstatesItsValuesLeavesTheOtherWhatItDoesNotUse`.

**Run again.** Its script, which uses `replay`, holds.

**Cost.** A tenant whose high values are true loses about 5% of its queries in such an overload. [Waiting](../waiting.md#the-third-design) has the trials.
