# NEW3765. A refusal says that no site has a resource that all sites have

Status: fixed

It was found by a tester that was a model, on real processes.

**To repeat it.**

1. Give the sites `a` and `b` `resources: {memory_gb: 64}`.
2. Quote a `single_site` query with two inputs, one allowed only at `a` and the other only at `b`. Let the first ask for 1 `memory_gb`.

The reason, `never_fits`, is right. The message is "No site at which inputs[0] may run has memory_gb", and it leaves `single_site` out of what to check. Without the memory, the message is right.
Kubernetes Jobs meet this, since they are `single_site` and ask for memory.

**Cause.** `Messages.noRoute` blamed the resources whenever a task that asks for any had no site, even if it had none before they were considered.

**Fix.** It blames them only if the query's own limits leave some site, and then names `single_site` too. `NamedResourcesTest` checks both cases.
