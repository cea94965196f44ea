# RB4. A lost site paged nobody if it was draining

Status: fixed

A draining site's nodes are killed. Queries on its data are rejected as `unreachable`, but the shipped alerts raise only two tickets.

**Found by** a tester that was a model, on real processes.

**Cause.** `TollgateSiteUnreachable` needs `tollgate_resource_configured > 0`, which is 0 for a draining site. It is the rest of [W21](bug-W21-lost-site-pages-nobody.md).

**Fix.** That metric gives a draining site's cores, and is 0 only for a retired one. The rules are unchanged.

**Test.** `SavedTopologyTest.theMetricThatTheAlertsGoByTellsADrainingSiteFromARetiredOne`.
