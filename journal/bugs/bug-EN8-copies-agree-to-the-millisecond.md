# EN8. Copies whose times agreed only to the millisecond failed a scan of both

Status: fixed

A tester that was a model found it on real processes. The relay answered 412.

**Cause.** The ETag had the time in nanoseconds, and the next request went to the other copy.

**Fix.** [Copies are compared by their digests](../comparing-copies.md), and the time in an ETag is not compared.

**Test.** `DifferingCopiesTest.equalCopiesWhoseTimesAgreeOnlyToTheMillisecondSatisfyOneIfMatch`.
