# Work was admitted to a site after its retirement was acknowledged

Status: fixed

Found by a tester that was a model. With 200 ms between regions, a query took a site just after `PUT /v1/topology` had retired it.

**Cause.** The answer followed the first cell's commit, and the site's owner heard later.

**Fix.** The answer waits until every cell that answers has the version, for a repeat too. A cell that is silent for 2 s is named in `lacking_cells`, and by `topology apply`.

**Test.** `TopologyTest.aChangeIsAcknowledgedOnlyOnceEveryCellThatAnswersHasIt`. Its case was run again on real processes, and holds.

Waiting for silent cells too was rejected, since the sites of a cell that is down could then not be drained. Such a cell goes on under its old version, as docs/topology-changes.md says. Cost: a change takes a gossip longer, and 2 s while a cell is down.
