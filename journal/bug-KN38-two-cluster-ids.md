# KN38. After a restore, a cluster can have two IDs

Status: open

An upgraded cluster loses every log and every `NAME.seen.found`, is started, and then has a backup restored. Or its level is raised again while only a fenced cell's machines, which are off, have the ID. Each side then drops the other's messages, until the operator steps in.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** An upgraded cluster's ID is in no configuration file. It is the rest of [NEW490](bug-NEW490-second-cluster-id.md).

**Right.** The nodes agree on one ID. No fix was tried.

**Expected failure.** `UpgradedClusterIdTest.anAgentFollowsItsCellBackToTheIdOfARestoredBackup`, with a scripted replica. It shows the end of the first of those ways. To the agent, the restored cell looks just like a twin at the same address.
