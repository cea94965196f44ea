# `audit` failed a sound, secured cluster

Status: fixed

Queries whose tenant came from their ID were all said to have got another query's decision.

**Found by** a tester that was a model.

**Cause.** The node stores the implied tenant, and the audit compared that with what was sent.

**Fix.** A 200 may also match the stored query without the tenant that its ID names.

**Test.** `RepliesTest.aTenantMayComeFromTheIdButNoOtherMay`, which plants another tenant too. The first case holds.
