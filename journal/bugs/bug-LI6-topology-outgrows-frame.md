# A valid topology stopped replicas

Status: fixed

Found by a tester that was a model. 1,000 tenants with names of 1,000 characters, guaranteed at 70 sites, made a configuration of 73 MB, which no frame can carry.

**Cause.** The configuration names every resource that has ever existed, and nothing bounded the names' size.

**Fix.** A founding or a change that adds resources gets 400 if their names would pass 16 MiB of heap. Moves, and changes that add nothing, are always allowed.

**Test.** `AmendmentTest.aTopologyWhoseNamesNoNodeCouldHoldIsRefused`. Its case was run again on real processes, and holds.

A cluster that has already committed such a configuration is not mended by this, but by [KN42](bug-KN42-old-topology-outgrows-a-frame.md).
