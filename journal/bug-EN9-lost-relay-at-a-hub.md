# EN9. A lost relay at a site without Spark fails every statement that is routed across it

Status: open

The cheap route from sin to fra crosses lon, which has no Spark. With lon's relay killed, each statement fails with "The relay answered 502", though the direct link is idle.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryRun` asks only the relays of the sites in Spark's settings, and Tollgate does not know of a lost relay. [SP11](bug-SP11-not-placed-again-across-a-hub.md)'s fix let routes cross such a site.

**Right.** The statement takes the direct link. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts EN9` shows it.
