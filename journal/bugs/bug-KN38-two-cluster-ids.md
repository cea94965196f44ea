# KN38. After a restore, a cluster can have two IDs

Status: open

An upgraded cluster loses every log and every `NAME.seen.found`, is started, and then has a backup restored. Or its level is raised again while only a fenced cell's machines, which are off, have the ID. Each side then drops the other's messages, until the operator steps in.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** An upgraded cluster's ID is in no configuration file. It is the rest of [NEW490](bug-NEW490-second-cluster-id.md).

**Right.** The nodes agree on one ID.

**Why no safe fix was found for the first way.** The cluster that was started on nothing is a new one, and has given answers of its own. Its agent then finds another ID and another log at its replicas' addresses.
It finds just the same if a twin, founded from the same files, has taken those addresses. Following the twin would decide its clients' IDs anew. So the agent refuses, and [the manual](../../docs/node.md) gives the cure. These were argued, not built:

| option | why not |
| --- | --- |
| Follow once every listed replica has the other ID | A twin can have taken every address. |
| Follow only a cell that was overridden | A twin may have been overridden too. The order does not say which agents it is about. |
| Give a cluster that starts on nothing no ID | Any twin's node could then stop its cells. |

**The second way** was shown with real nodes and scripted replicas. The first cell raises the level, and is lost and fenced before the others learn the ID. The next raise makes the same ID from that cell's generation.
But a node with no ID did not store generations, so that 0.3.0 could still read its file. A leader that had restarted therefore drew a random ID.

That is fixed: such a node stores the first cell's generation in a line of its own, which earlier releases skip. The test is `UpgradedClusterIdTest.aRestartedCellRaisesUnderTheIdThatOnlyAFencedCellHad`.

**What remains of it.** The IDs still differ if that leader has also lost its `NAME.seen.found`, or last saw the first cell under 0.4.0. They differ too if the first cell was overridden between its raise and its fence.
The raise cannot wait for a fenced cell's machines, which may be off for good. Nor can it be refused, since nothing is decided below level 3.
Left to try: have every node store the proposed ID before the raise. That needs a new message.

**Expected failure.** `UpgradedClusterIdTest.anAgentFollowsItsCellBackToTheIdOfARestoredBackup`, with a scripted replica. It shows the end of the first of those ways. To the agent, the restored cell looks just like a twin at the same address.
