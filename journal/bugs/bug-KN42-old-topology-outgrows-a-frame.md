# KN42. A topology from 0.2.0 that outgrew a frame still stopped the cluster

Status: fixed

0.2.0 has committed a topology whose names outgrow a frame. After the upgrade, no node but the leader became ready.

**Found by** a model's reading of the journal, the manual and parts of the code. It was then shown on a real cluster of 0.2.0, with a configuration of 73 MB.

**Cause.** [LI6](bug-LI6-topology-outgrows-frame.md)'s fix refuses only new topologies.

**Fix.** A configuration or a frame of over 60 MiB is compressed (`Outsized`). The names repeat, so it then fits. A node keeps the last such configuration in both forms.

**What failed.** Compressing only the frames passed the test, and not the real cluster. Each sync carries the configuration, so the leader's event loop was blocked for seconds, and the callers gave up and asked again.

**Tests.** `OutsizedTopologyTest`, `OutsizedTest`.

**Run again.** With heaps of 3 GB on three busy cores, the cluster was ready after a minute. It kept its admission, rose to level 4, took a topology without those tenants, gave its events, and did as much after a restart.

**Cost.** 0.4.0 cannot read the compressed form. If a configuration has 60 to 64 MiB, upgrade with every node stopped, and do not downgrade.
