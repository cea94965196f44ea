# RC3. Anyone's name freed a replaced query's room, if that query had no holder's label

Status: fixed

Found by a tester that was a model. A process resumed an old ID too late, and left with a `complete` under its own name. Another query got the 100 cores that the first holder was promised for 298 s more.

**Cause.** The ledger kept no names for a query that bore none, and took "no names" for "any name".

**Fix.** From `Capability.KNOWN_HOLDERS` on, only the name in its replacement's label, or an ending with no name, frees that room. That is what the manual said.
The first version forgot that the Java client ends a shared query as `no name`, which now passes for any query that nobody has resumed.

**Cost.** A plain query that was replaced before the level rose keeps its room until an ending with no name, or until its time runs out.

**Test.** `SupersededPromisesTest`. One of its rows had stated the fault as the rule. It now holds level 3 to that, for old logs.
