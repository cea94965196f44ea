# KN44. An honest retry of a broken read can get 402

Status: open

A query declares a file of 4 MB. Its read on an idle route breaks off after 1 MB, and it asks for the other 3 MB. The relay answers 402.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Spare bytes can be megabytes ahead of the reader, and are not given back to the allowance.

**Right.** An honest retry fits its allowance. No fix was tried.

**Expected failure.** `AllowanceAfterFaultsTest.theRestOfABrokenReadFitsItsAllowance` reproduces it on real relays in one process.
