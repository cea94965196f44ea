# KJ9. A tenant's own token freed a running Job's room

Status: fixed

**Found by** a tester, which is a model, on a real control plane with a script in place of kubelets.

**How it showed.** With the token that its pods read with, a tenant sent `complete` as the holder `kubernetes`. It ran 96 cores with a quota of 32.

**Cause.** A Job's ID belongs to its tenant, and a holder's name is no secret.

**Fix.** Nodes let only a token for every tenant act as the holder of an ID of that form. The tenant may still read it, and end it with no name, which keeps the room. Recording who submitted each query would have changed the log for this one case.
The Trino router's IDs belong to no tenant, so they were never open.

**Tests.** `SecurityTest.aTenantCannotSpeakForTheHolderOfItsKubernetesJob`, and `testing/kubernetes/trial a_tenants_token_cannot_free_its_jobs_room`.
