# Ordinary Spark scans failed on the relay's allowance

Status: fixed

A tester that was a model found it as a regression, in the fix of the relay's allowances. Once relays refused reads past a query's declared size, a scan away
from its data failed for 200 small Parquet files, for one CSV file of 29 MB, and for a column that is empty in the largest file.

**Cause.** The extension declared a guess, and took a 402 for any other fault. The guess left out footers that are read twice and the relay's charge for each
request, and took a column's share from one file. Each split also read up to 4 MB past its end.

**Fix.** The guess counts footers and requests, and a stream reads ahead by an eighth of what it has read in a row. After a 402 the stage is admitted again for
its whole files, and then for twice as much each time, up to 64 times.

**Test.** `RelayScanTest.aSplitIsNotReadFarPastItsEnd`, and `Refusals.readPastItsEstimate` in `testing/spark/run safety`.

**Rerun.** The tester's script holds.

**Cost.** A stage that is admitted again is billed again. A long text file takes more requests, about twice as many for a split of 128 MB by our arithmetic.
