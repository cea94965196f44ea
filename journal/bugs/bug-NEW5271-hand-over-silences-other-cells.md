# NEW5271. After a leader is stopped, its successor takes the other cells for silent

Status: fixed

**Found** in [a trace of hand-overs](../a-leaders-loss.md) on real machines. Two of three refused 2,248 and 1,098 queries with "The cell that owns X does not answer", though nothing was down.

**Cause.** The stopping replica kept its connections for 2.3 s after its log had closed. It acknowledged other cells' gossip, and neither passed it on nor named its successor. So their routes saw no reason to search.

**Fix.** Only a leader sends gossip, so gossip of a later epoch moves the route to its sender. That also saves two round trips after any other change of leader.

**Test.** `CellRouteTest`. Three more hand-overs on the same machines refused none. It costs one comparison for each message of gossip.
