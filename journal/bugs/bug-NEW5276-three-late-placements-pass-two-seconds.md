# NEW5276. A query with three late placements in a row is decided after more than 2 s

Status: open

**Left by** the fix of [NEW3806](bug-NEW3806-unreachable-with-nothing-down.md). Each placement is given 0.75 s before the query is planned without what is late, so three take 2.3 s or more. Before, such a query was wrongly refused in time.

It has no expected failure yet.
