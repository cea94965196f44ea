# KV11. Elections can withhold a moved budget for its whole period

Status: open

NEW2006 is marked fixed, but elections can still keep a budget that has moved from its new owner until the period ends. It was read, and not run. Found by a tester that was a model.

**Cause.** The figure that the new owner waits for is not logged at every cell.

**Why it is open.** No cure has been tried. Every cell should log it. The project has no expected failure for it yet.
