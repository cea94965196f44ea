# AX8. A replaced standby's certificate was never revoked

Status: fixed

**Found by** a tester, which is a model.

**How it showed.** After a standby's machine was replaced, `revoked.json` named that machine's agent, and not its standby. The leader's Raft port let the old certificate in, and a client sent it its token.

**Cause.** The pattern of nodes' names lacked `standby`. So `configure` did not take its files for a node's, and nodes took its certificate for one that stands for a whole host.

**Fix.** The pattern has it. A kit keeps no trace of a standby that it has already dropped, so the changelog has a step for those.

**Test.** `KitTest.aReplacedMachinesCertificatesAreAllRevokedAStandbysToo`.
