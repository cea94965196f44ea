# NEW5277. A new agent stops rigid work if its cell is silent for 3 s

Status: open

**Found** when `RigidWorkApiTest` failed now and then. An agent that has not yet heard its cell steadily for 1.5 s trusts the cell's figures for only 3 s of silence. A replica's restart can take as long, and running rigid work is then stopped as `unreachable`.

The rule is deliberate, since such a report may be a stray one, but the manual does not have it. **The test was changed** to stop the cell only after 3 s. A second reader, a model, judged that weaker, so the case that it no longer tries is this bug. It has no expected failure yet.
