# A list left out a new cell, and named none as missing

Status: fixed

Found by a tester that was a model. After `cell add`, a restarted agent listed none of the new cell's queries.

**Cause.** It asked only the cells that it knew. See [CE15](bug-CE15-stale-node.md).

**Fix.** If the cells' answers show a later version, lists, activity and the capacity view take it up and ask again.

**Test.** `TopologyTest.aListCoversACellThatTheNodeHadNotHeardOf`. Its case was run again on real processes, and holds.
