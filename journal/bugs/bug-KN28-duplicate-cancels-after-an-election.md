# KN28. Around an election, a stopped duplicate cancelled the first run's query

Status: fixed

[CL16](bug-CL16-duplicate-cancels-the-first.md) left it, and a tester that was a model showed it: 7 of 8 waiting `run`s were rejected when their duplicates were stopped just after the leader's death.

**Cause.** A cancellation rejected an undecided ID, whoever's name it bore. The clients first read whose query waits, but a new leader knows no waiter, and may hear the duplicate first.

**Fix.** The leader decides, in `Withdrawals`. A named cancellation leaves another holder's query in line. While another holder asks for the ID, or may have yet to ask a new leader, it only takes back the caller's own submit, and gets 429.
A new leader allows the 5 s that any waiter has to repeat its request. A tester then showed that a stopped submitter still rejected a query that another waited to resume. That query now stays in line.

**What lost.** Never rejecting the ID for a named cancellation. A late submit would then be admitted for nobody, unless the ledger kept every withdrawn name.

**Cost.** A caller that is stopped just after an election takes up to 5 s longer to leave. A first holder that cannot reach the new leader within 5 s counts as gone, as it would for its place in line.

**Test.** `WithdrawalsTest`.
