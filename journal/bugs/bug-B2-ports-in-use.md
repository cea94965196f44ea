# Tests took one another's ports

Status: fixed

About one build in ten failed with "Address already in use". B7 is the same fault, and so is the half of B10 about ports.

**Found by** CI.

**Cause.** Seven helpers each probed a port and let it go, in ranges that overlapped. A cluster that grew, or came up again, also took ports without claiming them, and a process gave up all but its last 16 claims.

**Fix.** `Ports` is the only allocator, in a module of its own. It claims a block across processes for as long as its process runs, and takes only blocks that are wholly silent. `testing/ports/claim` serves other languages.

**Test.** `PortsTest`, with a second process.
