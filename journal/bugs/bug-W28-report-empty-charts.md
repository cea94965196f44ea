# The report drew empty charts

Status: fixed

A trace with no refusals or no transfers got axes with nothing on them, and one heading read "against the bill".

**Found by** a tester that was a model.

**Cause.** A chart was drawn whatever its data. The heading's first word was an empty element that no script filled in.

**Fix.** `plot` and `heatMap` give a sentence if all their values are zero, and so does the trade-off if no setting refuses anything.

**Test.** `report.test.js`, in Chromium.
