# RE5. A short cut between cells took a query's margin for good

Status: fixed

**Found by** a model tester. Two of four queries claimed while their budget's owner was cut off, won no margin, and then got 402 for the file that they had declared.

**Cause.** The share of the margin that was won set the allowance, and nothing raised it. Each request's 300 bytes of headers came out of the declared bytes.

**Fix.** The allowance is always whole, and only the data that [one count](../one-count-of-paid-bytes.md) finds unpaid is claimed, when a read needs it.

**Cost.** Such a read waits for a commit. The headers of a query with no margin are on no bill, and the allowance bounds them.

**Tests.** `SplitRoutesTest.aQueryWithNoMarginReadsAllThatItDeclared` and `aMarginThatWasNotWonAtFirstIsPaidAsReadsNeedIt`.
