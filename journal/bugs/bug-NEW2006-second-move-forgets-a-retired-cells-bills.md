# NEW2006. The next move of a retired cell's budget blocked its tenant until the month ended

Status: fixed

Found by a tester that was a model. A budget's owner handed it over, reported its $1, and was fenced. At the budget's next move, all $1,000 were withheld.

**Cause.** The cells keep the retired cell's figure by telling each other the lowest bound that they know. While the second move was being announced, each of them told no bound for the first move either, and so all forgot it.

**Fix.** A move that every cell has logged keeps its bound while a later one is announced.

**Limit.** Only the heir logs the figure. If every cell changes its leader between the second move and the new heir's record, the budget is still withheld for the period, as it is for an owner that never reported.

**Test.** `HandoverTest`, in the row about a later move.
