# KN42. A topology from 0.2.0 that outgrew a frame still stops the replicas

Status: open

0.2.0 has committed a topology whose names outgrow a frame. After the upgrade, the replicas still stop.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** [LI6](bug-LI6-topology-outgrows-frame.md)'s fix refuses only new topologies.

**Right.** The cluster starts, or there is a way to repair it. No fix was tried.

**Expected failure.** `OutsizedTopologyTest`, with a scripted replica. It shows that such a configuration never reaches an agent. No cluster of 0.2.0 was run.
