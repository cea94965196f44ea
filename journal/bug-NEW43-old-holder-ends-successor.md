# NEW43. An earlier holder's waiting replacement ends a resumed lease

Status: open

Found by a tester that was a model, on real processes.

A holder waited in `replace` for room, and another process resumed its query. When room came, the replacement was admitted, and the new holder lost its lease.

**Cause.** A query with `replaces` does not say which holder asks, so it is admitted whoever holds the old one by then. Withdrawing it in the clients would miss a holder that is cut off.

**Not tried.** Refusing a replacement whose predecessor was resumed after it was submitted.

**Expected failure.** `testing/bugs/resumed_then_replaced.py`.
