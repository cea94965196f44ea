# KN56. Two old failures of `faults` have no proved cause

Status: open

`faults tenants` once got no bytes from the emulated WAN's controls. `faults each-site` once admitted no small query for 10 s, with no fault.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Not proved. [B9](bug-B9-two-fault-runs.md) has the likely ones: an idle connection that was closed, and a load average of 520.

**Right.** Both pass, or the causes are shown. No fix was tried.

**No expected failure.** Each was seen once, and no way to repeat it is known. One more run of `faults tenants`, with three replicas to a cell on four cores, passed. `faults each-site` was not run again.
