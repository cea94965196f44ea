# A restored cell that only believes itself alone leaves agents on its dead topology

Status: open

A cell is restored, with the override, from a backup of before `cell add`, while the added cell is silent. Once that one is back, the restored cell rightly stops, and is fenced.
Agents go on showing its topology, and answer 503 to renewals of the other cell's sound leases.

**Found by** a tester that was a model, on real processes. On 0.4.0 one of two agents stuck. Since the fix of [SU1](bug-SU1-restore-reuses-versions.md), both did.

**Cause.** `KnownConfig.adopt` takes a configuration with fewer cells, and then never asks the others again. `AdminHandler` counts cells by the restored topology, so that cell's versions jump above theirs.

**Right.** Agents follow the standing cell. No fix was tried.
