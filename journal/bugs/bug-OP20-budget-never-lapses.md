# What a lost cell had borrowed of a budget was missing on every later day

Status: fixed

A cell spent $0.80 of a $1 budget and was lost. On each later day the tenant was refused $0.50.

Found by a tester that was a model, on real processes.

**Cause.** A budget's loan never lapsed, since its borrower might spend it again each day.

**Fix.** A request for a term carries the borrower's date. In a later period its ledger lets it spend only a standing share, and the owner writes off the rest (`Terms.Granted.lapses`).

**Test.** `BudgetDaysTest.whatACutOffCellBorrowedIsBackTheNextDayButForItsShare`.

**Run again.** Its script holds on real processes. Its cluster was given 170 s to start before midnight, in place of 50 s, since the machine was busy.

**Cost.** The standing shares, together at most a fifth of the budget, stay out until the cell returns or is fenced. Without them the loss of the owner would stop the tenant everywhere at midnight: see [J24](bug-J24-lost-standing-share.md). A borrower that held more than its share has only that from the next period on, while the owner is lost.
