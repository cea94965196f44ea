# Two figures in the docs did not reproduce

Status: fixed

Alibaba's `cheapest` was given as 5.41% and was 5.65%. Seed 1 was said to be untouched, though it had moved a weight.

**Found by** a tester that was a model.

**Cause.** The table was not made again after the planner changed.

**Fix.** Every replay in docs/prices.md's two tables was run again by its command, and the page says what seed 1 was used for. The hindsight bounds were not. No test holds the figures, since the traces are not in the repository.
