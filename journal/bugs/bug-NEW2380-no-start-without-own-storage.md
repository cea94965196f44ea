# NEW2380. A documented Trino set-up of 0.4.0 no longer started

Status: fixed

**Found by** a developer that was a model, when the scripts of earlier bugs no longer set up.

**Cause.** The fix of [KN3](bug-KN3-trino-existing-second-name.md) denied every table that `own_storage` lacks, at every site, and so refused to start without that list.

**Fix.** Such a table is now held to the rules of every table that it could stand for. It is read only where all tables are allowed, and flows only to names that are kept there. As a target it is as open as its own entry says.
That is the rule that a sharded table already had. Without the list, `trino-rules` and the router start, and say what follows.

**Test.** `ResidencyTest.withNoWordOnStorageEveryTableGoesToWhereAllAreAllowed`, and the rows on `glue.s.t` in `AccessChecksTest.aQueryIsHeldToTheRules`. The script of HO1 runs unchanged again.

**Cost.** Until there is a list, all reads go to those sites, and an open table cannot be updated or copied to another. If no site is allowed by all tables, any table could be a second name for one that is forbidden wherever it is read, so the list is still required.
