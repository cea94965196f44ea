# KN38. After a restore, a cluster can have two IDs

Status: open

An upgraded cluster loses every log and every `NAME.seen.found`, is started, and then has a backup restored. Or its level is raised again while only a fenced cell's machines, which are off, have the ID. Each side then drops the other's messages, until the operator steps in.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** An upgraded cluster's ID is in no configuration file. It is the rest of [NEW490](bug-NEW490-second-cluster-id.md).

**Right.** The nodes agree on one ID.

**Why no safe fix was found for the first way.** The cluster that was started on nothing is a new one, and has given answers of its own. Its agent then finds another ID and another log at its replicas' addresses.
It finds just the same if a twin, founded from the same files, has taken those addresses. Following the twin would decide its clients' IDs anew. So the agent refuses, and [the manual](../docs/node.md) gives the cure. These were argued, not built:

| option | why not |
| --- | --- |
| Follow once every listed replica has the other ID | A twin can have taken every address. |
| Follow only a cell that was overridden | A twin may have been overridden too. The order does not say which agents it is about. |
| Give a cluster that starts on nothing no ID | Any twin's node could then stop its cells. |

**The second way** may have a fix, and none was tried. The raise cannot wait for a fenced cell's machines, which may be off for good, and nothing is decided below level 3.
By a reading, it takes the same ID anyway while its leader knows the first cell's generation, and otherwise those agents take the new ID with a configuration that has it. No test shows this way.

**Expected failure.** `UpgradedClusterIdTest.anAgentFollowsItsCellBackToTheIdOfARestoredBackup`, with a scripted replica. It shows the end of the first of those ways. To the agent, the restored cell looks just like a twin at the same address.
