# Freed capacity passed over the first in line

Status: fixed

A later query of less value took freed cores when the first had another full copy, replaced a query, met others' guarantees, or was blocked by a dead site too.

**Found by** a tester that was a model.

**Cause.** It stood only in the lines that its refusal named, and its alarm was set by what was free for anyone.

**Fix.** The alarm goes by what its own plan lacked, and it also stands in the lines of its inputs' other full copies.

A full site that holds no copy was [NEW117](bug-NEW117-line-at-a-site-with-no-copy.md).

**Test.** `TenantLimitsTest.roomAtEitherCopyGoesToTheFirstInLine`. The first case holds in all four ways.
