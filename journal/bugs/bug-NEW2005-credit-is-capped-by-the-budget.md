# NEW2005. After midnight, a replacement was refused although the budget could pay for it

Status: fixed

Found by a tester that was a model. Under a budget of $100 a day, a transfer of $80 from the day before was replaced by one of $110. It would have been billed $30, and was `over_budget` for good.

**Cause.** The credit was treated as room that the old query releases, and free room is never above the capacity.

**Fix.** The plan has the credit on top of what is left of the budget.

**Test.** `ResizeTest.whatWasPaidOutsideTheBudgetNeedsNoRoomInIt`.
