# An heir's heir waited for a lost region's dark sites

Status: fixed

Found by a tester that was a model, on real processes. A fenced cell's sites were moved to one cell, and then to another. After a power failure their owner stayed down, with all its disks sound.

**Cause.** [NEW64's fix](bug-NEW64-heir-awaits-dark-sites.md) knew an inherited site by the name of the index that its move had opened. A second move closes that index and renames it.

**Fix.** `OtherSites` takes the name of the index that is open now. The stored list is rewritten once a replica has applied its log.

**Limit.** As for NEW64: a site that once came from a fenced cell may be left out ever after, wherever it goes.

**Test.** `OtherSitesTest.norOnceItHasMovedAgain` fails without the fix.
