# A shrink was admitted for a far larger bill, at no price

Status: fixed

Found by a tester that was a model, on real processes. A query of value 1 was admitted for $1,000, since it replaced one of $0.02 and took 1 kbit/s less for much longer.

**Cause.** A shrink skips the threshold, and was defined by its room alone.

**Fix.** A replacement with a larger bill is no shrink, and is priced like any query. The ledger and the audit check that too.

**Test.** `ResizeTest.aLargerBillIsNoShrink`.

**Run again.** The tester's script holds on real processes.
