# KN38. After a restore, a cluster can have two IDs

Status: open

An upgraded cluster loses every log and every `NAME.seen.found`, is started, and then has a backup restored. Or its level is raised again while only a fenced cell's machines, which are off, have the ID. Each side then drops the other's messages, until the operator steps in.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** An upgraded cluster's ID is in no configuration file. It is the rest of [NEW490](bug-NEW490-second-cluster-id.md).

**Right.** The nodes agree on one ID. No fix was tried.

**No expected failure.** A try with one replica and one agent in process took the first of those ways. The restored replica did not become ready, even with an override. Whether the two IDs were the reason was not found out, so that test was not kept.
