# RB4. A lost site pages nobody if it is draining

Status: open

A draining site's nodes are killed. Queries on its data are rejected as `unreachable`, but the shipped alerts raise only two tickets.

**Found by** a tester that was a model, on real processes.

**Cause.** `TollgateSiteUnreachable` needs `tollgate_resource_configured > 0`, which is 0 for a draining site. It is the rest of [W21](bug-W21-lost-site-pages-nobody.md).

**Right.** The alert pages for any site that is not retired. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RB4` shows it.
