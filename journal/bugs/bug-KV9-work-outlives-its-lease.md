# KV9. Work can outlive its lease in Trino, `run` and Python

Status: open

Three earlier fixes each left a case: a Trino query that raises its own limit by `WITH SESSION` just before the router dies (KN8), a daemon of `run` that has no mark (KN9), and a long Python call that keeps the interpreter's lock (HO9). They were read, and not run. Found by a tester that was a model.

**Cause.** In each, the party that could stop the work is gone or cannot act.

**Why it is open.** No cure has been tried. Trino's plugin could deny that property, `run` could use a cgroup, and Python's stand-in could kill. The project has no expected failure for it yet.
