# GR6. Rigid work is stopped though nothing was reserved

Status: open

Only rigid preemptible jobs ran, from submitters in other regions. 3 of 379 were stopped 0.3 to 1.4 s after they had started. Found by a tester that was a model.

**Cause.** Not proved. The site may grant the same cores again before it hears that a distant holder has started.

**Why it is open.** No cure has been tried. Rigid work should stop only for a reservation that was made. The project has no expected failure for it yet.
