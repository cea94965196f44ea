# Each resize was billed again

Status: fixed

Five resizes of a query with one $6 transfer took $36 of the budget, and showed so in `usage`.

Found by a tester that was a model, on real processes.

**Cause.** A replacement took over its predecessor's cores and links, but not its bill.

**Fix.** A lease remembers its bill and when its transfer began (`Transfer`). What cannot have moved yet at the reserved rate counts toward the replacement's bill. The event says how much, as `already_paid_usd`.

**Test.** `ResizeTest.aTransferIsBilledOnceAndWhatHasMovedStaysBilled`, `MeterTest.aReplacementAddsOnlyWhatWasNotPaidAlready`, and the audit's `TenantsTest` for a planted excess.

**Run again.** Its script holds on real processes.

Billing only the larger of the two was simpler, but a tenant could then move any amount by resizing.
