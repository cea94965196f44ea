# FL6. CI overbooked its machine, so clusters missed their limits

Status: fixed

Found by a model, which starved the tests on purpose.

**Cause.** Six clusters ran at once, and each node sized itself and rehearsed as if its cluster were alone. Eight crashing cells ran beside other tests.

**Fix.** Three clusters run at once. CI's nodes start with small heaps and no optimizing compiler, and so do not rehearse. The Spark trial runs alone. The crash points are a suite of their own, with a cell for every two cores. No test's limit changed.

**Cost.** CI's clusters no longer run code from the optimizing compiler. Its unit tests and the simulation still do.
