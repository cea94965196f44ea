# MA15. --all-cells-lost said that a running cell with no archive had stopped

Status: fixed

Found by a model's reading, and then run. The cell was only cut off, and went on renewing leases after its fence.

**Cause.** A cell with no generation in the store added nothing to the wait, and nothing to refuse.

**Fix.** The command refuses unless that cell is named with `--stopped-for-good`, and names only the cells for which it waits.

**Test.** `RestoreCalledOffIT`.
