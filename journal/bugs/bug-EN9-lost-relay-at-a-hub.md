# EN9. A lost relay at a site without Spark failed every statement that crossed it

Status: fixed

A tester that was a model found it on real processes. Each failed with a 502, though a direct link was idle.

**Cause.** After a fault, the driver asked only the relays in Spark's settings whether they were alive.

**Fix.** If nothing else explains a failed read, a site without Spark is lost when its neighbour's 502 names it. After a silence, all such sites on the stage's routes are.

**Cost.** Each statement finds that out for itself, in 6 s or more.

**Test.** `RelayFaultTest`.
